<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.029.001.09"><RsltnOfInvstgtn>
<Assgnmt><Id>A1</Id><Assgnr><Agt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></Agt></Assgnr>
<Assgne><Agt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></Agt></Assgne><CreDtTm>2026-01-09T10:30:00+01:00</CreDtTm></Assgnmt>
<Sts><Conf>RJCR</Conf></Sts>
<CxlDtls><TxInfAndSts><CxlStsId>S1</CxlStsId><OrgnlGrpInf><OrgnlMsgId>M0</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
<OrgnlEndToEndId>E1</OrgnlEndToEndId><OrgnlUETR>3f2b8c1e-5d4a-4e6f-9a7b-0c1d2e3f4a5b</OrgnlUETR>
<TxCxlSts>RJCR</TxCxlSts>
<CxlStsRsnInf><Rsn><Cd>LEGL</Cd></Rsn><AddtlInf>See &lt;letter&gt;</AddtlInf></CxlStsRsnInf></TxInfAndSts></CxlDtls>
</RsltnOfInvstgtn></Document>
