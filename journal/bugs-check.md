# Bugs in the checker and the comparison transports

| Bug | Found by |
| --- | --- |
| The ZeroMQ daemon did not start: it set options that exist only with the draft API. | Its first run under `seqlink bench` |
