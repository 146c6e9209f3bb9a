// Payloads that use the memory of a Python bytes object, which is immutable. A library thread must not take
// the GIL, so it leaves each released object in a lock-free list. Both functions need the GIL.
#pragma once

#include <Python.h>

#include <atomic>
#include <utility>

#include "seqlink/message.h"

namespace seqlink::python {

class SharedBytes {
 public:
  // `bytes` is a part of the bytes object `owner`.
  [[nodiscard]] static Payload wrap_object(PyObject* owner, std::span<const std::byte> bytes) {
    free_released_objects();
    return Payload::wrap_buffer(bytes, [node = new Node{Py_NewRef(owner)}] {
      while (!released_head.compare_exchange_weak(node->next, node)) {
      }
    });
  }

  // Runs no Python code.
  static void free_released_objects() {
    if (released_head.load(std::memory_order_relaxed) == nullptr) return;
    for (Node* node = released_head.exchange(nullptr); node != nullptr;) {
      Py_DECREF(node->owner);
      delete std::exchange(node, node->next);
    }
  }

 private:
  struct Node {
    PyObject* owner;
    Node* next = nullptr;
  };

  static inline std::atomic<Node*> released_head = nullptr;
};

}  // namespace seqlink::python
