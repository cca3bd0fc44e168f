# N1353: an error's message did not begin with its code

An internal review of the API found that `GetHistory` answered a bad cursor with `reading the history of account 0: malformed: ...`. The manual tells plain HTTP clients to read the code from the start of the message.

Any handler that wrapped a coded error did the same. `rpc.ToWire`, which they all pass, now puts the code first. `TestAMessageBeginsWithItsCodeHoweverItWasWrapped` shows it.
