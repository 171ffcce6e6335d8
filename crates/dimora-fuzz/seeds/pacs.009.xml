<Envelope><!-- comment --><AppHdr><BizMsgIdr>M1</BizMsgIdr><MsgDefIdr>pacs.009.001.08</MsgDefIdr></AppHdr>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08"><FICdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2026-01-09T10:30:00+01:00</CreDtTm></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><TxId>T1</TxId></PmtId><IntrBkSttlmAmt Ccy="JPY">700</IntrBkSttlmAmt>
<InstgAgt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></InstgAgt>
<InstdAgt><FinInstnId><ClrSysMmbId><MmbId>1002</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>
<Dbtr><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></Dbtr><Cdtr><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></Cdtr></CdtTrfTxInf>
</FICdtTrf></Document>
</Envelope>
