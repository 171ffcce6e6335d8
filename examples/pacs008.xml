<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>BANK1-20270107-0001</MsgId>
      <CreDtTm>2027-01-07T09:00:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <CtrlSum>1330.50</CtrlSum>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>RENT-2027-01</EndToEndId>
        <UETR>c41e9b70-36d2-4f85-b0a9-7d5e13f8a264</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">1250.50</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Rossi Bakery</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Harbour Estates</Nm></Cdtr>
      <RmtInf><Ustrd>Rent for January</Ustrd></RmtInf>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>FLOUR-0042</EndToEndId>
        <TxId>BANK1-TX-0002</TxId>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">80.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Rossi Bakery</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>DIMOZZ03</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Valley Mills</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
