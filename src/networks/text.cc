#include "networks/text.h"

#include <simdjson.h>

namespace tidecp::networks {

bool is_printable(std::string_view text) {
  bool is_ascii = true;
  for (uint8_t before = 0; const uint8_t byte : text) {
    if (byte < 0x20 || byte == 0x7f || (before == 0xc2 && byte < 0xa0)) return false;
    is_ascii &= byte < 0x80;
    before = byte;
  }
  return is_ascii || simdjson::validate_utf8(text);
}

}  // namespace tidecp::networks
