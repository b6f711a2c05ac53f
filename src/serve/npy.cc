#include "serve/npy.h"

#include <fmt/format.h>

namespace tidecp::serve {

Bytes npy_header(std::string_view type, std::span<const size_t> shape) {
  constexpr BytesView kMagic("\x93NUMPY\x01\x00", 8);
  constexpr size_t kAlignment = 64;
  Bytes text = fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({},), }}", type,
                           fmt::join(shape, ", "));
  const size_t unpadded = kMagic.size() + 2 + text.size() + 1;
  text.append((kAlignment - unpadded % kAlignment) % kAlignment, ' ') += '\n';
  return Bytes(kMagic) + static_cast<char>(text.size()) + static_cast<char>(text.size() >> 8) +
         text;
}

}  // namespace tidecp::serve
