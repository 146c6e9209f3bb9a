#include "seqlink/secure_memory.h"

#include <malloc.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

namespace seqlink {
namespace {

// Like OpenSSL's own functions, these return null for a size of 0.
void* allocate_block(std::size_t size, const char* /*file*/, int /*line*/) {
  return size == 0 ? nullptr : std::malloc(size);
}

void free_block(void* block, const char* /*file*/, int /*line*/) {
  if (block == nullptr) return;
  ::explicit_bzero(block, ::malloc_usable_size(block));
  std::free(block);
}

// realloc would free the old block without erasing it.
void* reallocate_block(void* block, std::size_t size, const char* file, int line) {
  void* new_block = allocate_block(size, file, line);
  if (new_block == nullptr && size != 0) return nullptr;
  if (block != nullptr && size != 0)
    std::memcpy(new_block, block, std::min(size, ::malloc_usable_size(block)));
  free_block(block, file, line);
  return new_block;
}

}  // namespace

bool enable_openssl_memory_erasure() {
  return CRYPTO_set_mem_functions(&allocate_block, &reallocate_block, &free_block) == 1;
}

}  // namespace seqlink
