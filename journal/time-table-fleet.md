# Where the time goes on 200 machines

## The question

One machine cannot carry 2,400 daemons at the load of `fleet.toml`. On 200 machines, with release 0.5.0: how long does each phase take, is there a tail,
and are the machines computing, sending or waiting meanwhile? How does plain TCP do on the same machines?
