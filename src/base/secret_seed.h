#pragma once

#include <cstdint>

namespace tidecp {

// The seed for hash() in a table of labels. Those who send the flows choose the labels, and hash()
// can be inverted, so with a known seed they could put all of them into one slot. It is drawn once
// in each process, so nothing that is stored, sent or computed may depend on it.
uint64_t secret_seed();

}  // namespace tidecp
