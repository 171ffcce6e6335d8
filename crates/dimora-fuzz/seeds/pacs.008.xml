<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2026-01-09T10:30:00+01:00</CreDtTm><NbOfTxs>1</NbOfTxs><CtrlSum>10.5</CtrlSum>
<TtlIntrBkSttlmAmt Ccy="EUR">10.50</TtlIntrBkSttlmAmt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><InstrId>I1</InstrId><EndToEndId>E1</EndToEndId><UETR>3f2b8c1e-5d4a-4e6f-9a7b-0c1d2e3f4a5b</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">10.50</IntrBkSttlmAmt><IntrBkSttlmDt>2026-01-09</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Rossi &amp; C&#xF3;</Nm><PstlAdr><Ctry>IT</Ctry><AdrLine><![CDATA[Via <1>]]></AdrLine></PstlAdr></Dbtr>
<DbtrAgt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Harbour Estates</Nm></Cdtr><CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>Rent</Ustrd><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf></CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>
