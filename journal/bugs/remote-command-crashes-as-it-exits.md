# A remote command could crash as it exited

**Found by** The audit's `operators-one-host`, with seed 585449, in one command of 671.

**Symptom** `rules rollback --server` said rightly that no server could answer, and then ended with SIGSEGV.

**Cause** OpenSSL frees its locks in an exit handler, while gRPC's threads still run. The kernel's log showed one of those in `pthread_rwlock_wrlock`, with a null lock.
A probe that exits during another thread's handshakes crashed in 66 runs of 150, some at that same instruction.

**Fix** `gracetree-remote` tells OpenSSL to register no exit handler. The probe then never crashed.

**Test** The case `remote-command-crashes-as-it-exits` uses OpenSSL after the exit handlers. It fails without the fix.

**On the way** Neither a slow exit nor a late `SSL_CTX_free` showed it. The crash needs a thread that is inside OpenSSL during the handler.

**Cost** None.
