package report

// serverKindNames names the kinds of messages and requests on server links, whose numbers docs/formats specifies.
// The report shows the number of a kind that is absent here.
var serverKindNames = map[uint8]string{
	0: "ReplyOrCredit",

	16: "Record", 17: "Rows", 18: "Cells", 19: "RootList", 20: "BlockNotice", 21: "FraudNotice", 22: "FraudRequest", 23: "FraudProof",
	24: "StallReport", 25: "BlockCredit", 26: "RelayCredit", 27: "Survey", 29: "Ping", 28: "CertifiedOffers", 30: "TermRecord", 31: "GetTermStatus", 32: "GetHoldings", 33: "GetRows",
	34: "GetInventory", 35: "GetRecords", 36: "WitnessHeader", 37: "StoreTerm", 38: "GetTermReport",

	39: "GetJointCertificate", 40: "GetHeight", 41: "ListCertified", 42: "GetEntry", 43: "GetLatest", 44: "GetHeldShards",
	45: "ReadRootList", 46: "EchoRequestOrReadShard", 47: "EchoReplyOrReadCells",

	48: "Vote", 49: "RelayVote", 50: "GetRelayVote", 56: "GetRejectionVote", 60: "LogCertificate", 61: "Witnessed", 62: "GetReservations", 63: "Seal",

	64: "RecoveryCall", 65: "RecoveryReport", 66: "Scatter",

	80: "MiddleRequests", 81: "ExitRequests", 82: "MiddleStatuses", 83: "EntryStatuses", 84: "MiddleReplies", 85: "EntryReplies",
	86: "MiddleUploads", 87: "ExitUploads", 88: "Heartbeat", 89: "MiddlePreparations", 90: "ExitKeys", 91: "MiddleCloses", 92: "ExitCloses",

	112: "GetStatus", 113: "ProveCell", 114: "GetAgeBounds", 115: "WatchCertified", 119: "GetRoleStatus", 255: "Probe",
}
