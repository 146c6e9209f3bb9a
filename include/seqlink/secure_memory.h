// Erasure of the secrets that OpenSSL leaves in freed memory.
#pragma once

namespace seqlink {

// Makes OpenSSL erase every block that it frees, in the whole process. Without this, a certificate handshake
// can leave a secret in the heap from which all keys of that pair of processes follow, until the block is
// reused. Call it at the start of main. Returns false, and changes nothing, if OpenSSL has already allocated
// memory.
bool enable_openssl_memory_erasure();

}  // namespace seqlink
