package enrollment

// AnswerRequest is Service.ServeConn without its connection, for tests in virtual time.
var AnswerRequest = (*Service).answerRequest
