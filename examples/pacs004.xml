<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09">
  <PmtRtr>
    <GrpHdr>
      <MsgId>BANK2-20270107-0001</MsgId>
      <CreDtTm>2027-01-07T11:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>BANK2-RTR-0001</RtrId>
      <OrgnlEndToEndId>RENT-2027-01</OrgnlEndToEndId>
      <OrgnlUETR>c41e9b70-36d2-4f85-b0a9-7d5e13f8a264</OrgnlUETR>
      <RtrdIntrBkSttlmAmt Ccy="EUR">250.50</RtrdIntrBkSttlmAmt>
      <InstgAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></InstdAgt>
      <RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn><AddtlInf>The rent is 1000.00</AddtlInf></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
