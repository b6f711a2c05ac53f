#include "tools/parsers/messages.h"

#include <algorithm>

#include "tools/parsers/exporters.h"
#include "tools/parsers/text.h"
#include "tools/parsers/values.h"

namespace tidecp::parsers {
namespace {

bool is_in_name(char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-' || c == '.'; }
bool is_separator(char c) { return c == ' ' || c == '\t' || c == '|' || c == ',' || c == ';'; }

// The text behind the first `word`, or nothing.
std::string_view after(std::string_view text, std::string_view word) {
  const size_t at = text.find(word);
  return at == text.npos ? std::string_view() : text.substr(at + word.size());
}

// Takes the value of a pair off `text`. In ArcSight's CEF it may have spaces, and so it lasts until
// the next name.
std::string_view take_value(std::string_view& text, bool is_cef) {
  size_t end = 0;
  if (consume(text, "\"")) {
    while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
    const std::string_view value = text.substr(0, end);
    text.remove_prefix(std::min(end + 1, text.size()));
    return value;
  }
  if (is_cef) {
    do end = text.find('=', end + 1);
    while (end != text.npos && text[end - 1] == '\\');
    if (end != text.npos) end = text.rfind(' ', end);
  } else {
    end = std::ranges::find_if(text, is_separator) - text.begin();
  }
  const std::string_view value = text.substr(0, end);
  text.remove_prefix(value.size());
  return trimmed(value);
}

}  // namespace

bool Message::split(std::string_view text) {
  names_.clear();
  values_.clear();
  return split_asa(text) || split_pf(text) || split_pan_os(text) || split_pairs(text);
}

void Message::add(std::string_view name, std::string_view value) {
  names_.push_back(name);
  values_.push_back(value);
}

// Gives these names to the fields that were split last, as far as there are any.
void Message::add_fields(std::string_view names) {
  for (const std::string_view field : csv_.fields()) {
    const std::string_view name = take_word(names);
    if (name.empty()) break;
    if (name != "_") add(name, field);
  }
}

bool Message::split_pf(std::string_view text) {
  constexpr size_t kVersion = 8;
  if (!contains(text, "filterlog") && !contains(text, ",match,")) return false;
  csv_.split(text);
  if (csv_.fields().size() <= kVersion) return false;
  const std::string_view version = csv_.fields()[kVersion];
  if (version != "4" && version != "6") return false;
  add_fields(version == "4" ? kPfIpv4Fields : kPfIpv6Fields);
  // The length of the data follows the ports, so a line that lacks it may end inside them.
  const size_t fields_with_length = version == "4" ? 23 : 20;
  if (csv_.fields().size() < fields_with_length && names_.back() == "port")
    values_.back() = "cut short";
  return true;
}

// The first field, which the header of syslog runs into, is not used.
bool Message::split_pan_os(std::string_view text) {
  const std::string_view received = after(text, ",");
  if (received.size() < 20 || received[4] != '/' || received[19] != ',') return false;
  csv_.split(text);
  const auto fields = csv_.fields();
  if (fields.size() < 7 || fields[3].empty() || !absl::ascii_isupper(fields[3][0])) return false;
  add_fields(kPanOsFields);
  return true;
}

// From "inside:192.0.2.1/443", where a user's name may follow in brackets.
void Message::add_asa_end(std::string_view word, bool is_source) {
  word = after(word.substr(0, word.find('(')), ":");
  add(is_source ? "src" : "dst", word.substr(0, word.find('/')));
  add(is_source ? "sport" : "port", after(word, "/"));
}

// As in "Built inbound TCP connection 8 for outside:A/1 (A/1) to inside:B/2 (B/2)", where
// "outbound" means that B began it, and in "Deny tcp src outside:A/1 dst inside:B/2 by ...".
bool Message::split_asa(std::string_view text) {
  text = contains(text, "%ASA-") ? after(text, "%ASA-") : after(text, "%FTD-");
  take_word(text);
  const std::string_view event = take_word(text);
  const auto end_after = [&](std::string_view word) {
    const std::string_view rest = after(text, word);
    return rest.substr(0, rest.find(' ', rest.find(':')));
  };
  if (event == "Deny" && contains(text, " src ") && contains(text, " dst ")) {
    const std::string_view first = take_word(text);
    add("proto", first == "inbound" || first == "protocol" ? take_word(text) : first);
    add_asa_end(end_after("src "), /*is_source=*/true);
    add_asa_end(end_after(" dst "), /*is_source=*/false);
  } else if ((event == "Built" || event == "Teardown") && contains(text, " connection ")) {
    const bool is_outbound = event == "Built" && take_word(text) == "outbound";
    add("proto", take_word(text));
    add_asa_end(end_after(" for "), !is_outbound);
    add_asa_end(end_after(" to "), is_outbound);
  } else {
    return false;
  }
  add("asa.event", event);
  return true;
}

// Linux names a packet's flags and its fragment so, and Juniper the event.
void Message::add_bare_word(std::string_view word) {
  if (is_among(word, "SYN ACK FIN RST PSH")) flags_ += word[0];
  if (consume(word, "FRAG:")) add("FRAG", word);
  if (word.starts_with("RT_FLOW_")) add("syslog.tag", word);
}

bool Message::split_pairs(std::string_view text) {
  const bool is_cef = contains(text, "CEF:");
  text = text.substr(0, text.find(" [SRC="));  // An ICMP error quotes the packet that caused it.
  flags_.clear();
  while (!text.empty()) {
    const size_t size = std::ranges::find_if_not(text, is_in_name) - text.begin();
    if (size > 0 && size < text.size() && text[size] == '=') {
      const std::string_view name = text.substr(0, size);
      text.remove_prefix(size + 1);
      add(name, take_value(text, is_cef));
    } else {
      const size_t end = std::ranges::find_if(text, is_separator) - text.begin();
      if (end > 0) add_bare_word(text.substr(0, end));
      text.remove_prefix(std::min(end + 1, text.size()));
    }
  }
  if (!flags_.empty()) add("tcp_flags", flags_);
  return names_.size() >= kRequiredRoles - 1;
}

}  // namespace tidecp::parsers
