#pragma once

// Lets every large string, vector and table spill, as base/spill.h describes. A program that links
// jemalloc includes this once, beside its main().

#include <jemalloc/jemalloc.h>

#include <new>

#include "base/spill.h"

// NOLINTBEGIN(misc-definitions-in-headers)
void* operator new(size_t bytes) {
  namespace spill = tidecp::spill;
  void* block = bytes < spill::kLeastBlockBytes ? nullptr : spill::allocate(bytes, spill::kOther);
  if (block == nullptr) block = malloc(bytes);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept {
  if (!tidecp::spill::release(block)) free(block);
}

void operator delete(void* block, size_t bytes) noexcept {
  if (bytes >= tidecp::spill::kLeastBlockBytes) return operator delete(block);
  if (block != nullptr) sdallocx(block, bytes, 0);
}

void* operator new[](size_t bytes) { return operator new(bytes); }
void operator delete[](void* block) noexcept { operator delete(block); }
void operator delete[](void* block, size_t bytes) noexcept { operator delete(block, bytes); }
// NOLINTEND(misc-definitions-in-headers)
