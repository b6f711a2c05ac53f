#include "flows/notation.h"

namespace tidecp::flows {

Key Notation::parse(int mode, std::string_view text) const {
  if (!is_host(mode)) return schema_.parse_label(mode, text);
  const size_t at = text.find('@');
  const Key address = schema_.parse_label(mode, text.substr(0, at));
  if (at != text.npos) return sites_.key_of(address, parse_network(text).site);
  if (is_sited(address) && format(mode, address) != format_address(address)) {
    throw Error(Code::kInvalid, "{} {}", excerpt(text), kHasSiteMark);
  }
  return address;
}

void Notation::append(std::string& out, int mode, Key key) const {
  is_host(mode) ? sites_.append_host(out, key) : schema_.append_label(out, mode, key);
}

std::string Notation::format(int mode, Key key) const {
  std::string text;
  append(text, mode, key);
  return text;
}

}  // namespace tidecp::flows
