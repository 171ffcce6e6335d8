<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>BANK1-INST-0001</MsgId>
      <CreDtTm>2027-01-07T09:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
      <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>DEPOSIT-0007</EndToEndId>
        <UETR>5b7e1c52-0a94-4d3f-8c61-2e9f7a40b813</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">500.00</IntrBkSttlmAmt>
      <AccptncDtTm>2027-01-07T09:00:00Z</AccptncDtTm>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Rossi Bakery</Nm></Dbtr>
      <DbtrAcct><Id><IBAN>IT60X0542811101000000123456</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Harbour Estates</Nm></Cdtr>
      <CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>
      <RmtInf><Ustrd>Deposit for the storeroom</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
