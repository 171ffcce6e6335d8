<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq>
<Assgnmt><Id>A1</Id><Assgnr><Agt><FinInstnId><BICFI>DIMOZZ01</BICFI></FinInstnId></Agt></Assgnr>
<Assgne><Agt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></Agt></Assgne><CreDtTm>2026-01-09T10:30:00+01:00</CreDtTm></Assgnmt>
<Undrlyg><TxInf><CxlId>C1</CxlId><OrgnlGrpInf><OrgnlMsgId>M0</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
<OrgnlEndToEndId>E1</OrgnlEndToEndId><OrgnlUETR>3f2b8c1e-5d4a-4e6f-9a7b-0c1d2e3f4a5b</OrgnlUETR>
<OrgnlIntrBkSttlmAmt Ccy="EUR">10.50</OrgnlIntrBkSttlmAmt>
<CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn><AddtlInf>See &lt;letter&gt;</AddtlInf></CxlRsnInf></TxInf></Undrlyg>
</FIToFIPmtCxlReq></Document>
