#pragma once

// A long column of 32-bit numbers as four planes: the lowest byte of each number, then the next,
// and so on. A plane of ports, counts or networks has a few common values, which zstd codes in as
// many bits as they deserve. The wire form omits the size.

#include <span>

#include "base/wire.h"

namespace tidecp::tensor {

void write_planes(wire::Writer& writer, std::span<const uint32_t> numbers);
void read_planes(wire::Reader& reader, std::span<uint32_t> numbers);

}  // namespace tidecp::tensor
