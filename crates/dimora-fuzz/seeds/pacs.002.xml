<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2026-01-09T10:30:00+01:00</CreDtTm></GrpHdr>
<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>M0</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
<OrgnlEndToEndId>E1</OrgnlEndToEndId><OrgnlUETR>3f2b8c1e-5d4a-4e6f-9a7b-0c1d2e3f4a5b</OrgnlUETR>
<TxSts>RJCT</TxSts>
<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>See &lt;letter&gt;</AddtlInf></StsRsnInf>
<InstdAgt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></InstdAgt></TxInfAndSts>
</FIToFIPmtStsRpt></Document>
