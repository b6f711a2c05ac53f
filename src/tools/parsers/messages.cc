#include "tools/parsers/messages.h"

#include <algorithm>

#include "tools/parsers/exporters.h"
#include "tools/parsers/text.h"
#include "tools/parsers/values.h"

namespace tidecp::parsers {
namespace {

// The messages of Cisco's ASA that name a connection, or the first packet of one.
struct AsaMessage {
  std::string_view ids;
  std::string_view event;
  int words_before_protocol = 0;
  std::string_view first, second;  // What precedes each end. If nothing, it follows the protocol.
  int interfaces = 2;  // So many of the ends, from the last, begin with an interface's name.
  std::string_view required;
};

// 106015 and the like are left out, since they name stray packets of connections that have ended.
// So are the stubs that a cluster's other units build.
constexpr AsaMessage kAsaMessages[] = {
    {"302013 302015 302035 302305", "Built", 2, " for ", " to "},
    {"302014 302016 302036 302306", "Teardown", 1, " for ", " to "},
    {"302303", "Built", 1, " from ", " to "},
    {"302304", "Teardown", 1, " from ", " to "},
    {"302020", "Built", 2, " faddr ", " laddr ", 0},
    {"302021", "IcmpTeardown", 1, " faddr ", " laddr ", 0},
    {"106023", "Deny", 1, " src ", " dst "},
    {"106010 106014", "Deny", 2, " src ", " dst "},
    {"106011", "Deny", 4, " src ", " dst "},
    {"106001", "Deny", 1, " from ", " to ", 0},
    {"106006 106007", "Deny", 2, " from ", " to ", 0},
    {"710003 710005", "Deny", 0, " from ", " to ", 1},
    {"106100 106102 106103", "Deny", 3, "", "-> ", 2, " denied "},
    {"106100 106102", "Permit", 3, "", "-> ", 2, " first hit"},
};

// A line with no time is a record only with one of these ids. Clusters store hashes of records, so
// the list cannot change.
constexpr std::string_view kAsaIdsWithoutTime =
    "302013 302014 302015 302016 302020 302021 106001 106006 106007 106023 106100 710003";

bool is_number(std::string_view word) {
  return !word.empty() && std::ranges::all_of(word, absl::ascii_isdigit);
}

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

bool Message::split(std::string_view text, bool has_time) {
  names_.clear();
  values_.clear();
  return split_asa(text, has_time) || (has_time && split_srx(text)) || split_pf(text) ||
         split_pan_os(text) || split_pairs(text);
}

void Message::add(std::string_view name, std::string_view value) {
  names_.push_back(name);
  values_.push_back(value);
}

// Gives these names to the fields that were split last, as far as there are any.
void Message::add_fields(std::string_view names) {
  for (const std::string_view& field : csv_.fields()) {
    const std::string_view name = take_word(names);
    if (name.empty()) break;
    // More fields follow the port in a whole line, so a line that ends there may end inside it.
    const bool is_cut = name.ends_with("port") && &field == &csv_.fields().back();
    if (name != "_" && !is_cut) add(name, field);
  }
}

bool Message::split_pf(std::string_view text) {
  constexpr size_t kVersion = 8;
  if (!contains(text, "filterlog") && !contains(text, ",match,")) return false;
  csv_.split(text);
  if (csv_.fields().size() <= kVersion) return false;
  const std::string_view version = csv_.fields()[kVersion];
  if (version != "4" && version != "6") return false;
  const std::string_view names = version == "4" ? kPfIpv4Fields : kPfIpv6Fields;
  // The hop-by-hop options of IPv6, which are protocol 0, stand where the ports would.
  add_fields(contains(text, ",HBH") ? names.substr(0, names.find(" sport")) : names);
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

// From the start of `text`, as in "inside:192.0.2.1/443", "192.0.2.1/443" or
// "inside/192.0.2.1(443)".
void Message::add_asa_end(std::string_view text, bool is_source, bool has_interface) {
  consume(text, "NP Identity ");
  const std::string_view end = take_word(text);
  std::string_view rest = end;
  const auto host = [&] { return rest.substr(0, rest.find_first_of("/(")); };
  // An interface's name may have colons and slashes, or look like the start of an IPv6 address.
  while (!rest.empty() && (std::exchange(has_interface, false) || !is_address(host()))) {
    rest.remove_prefix(std::min(rest.find_first_of(":/"), rest.size() - 1) + 1);
  }
  if (rest.empty()) rest = end;
  const std::string_view port = rest.substr(std::min(host().size() + 1, rest.size()));
  add(is_source ? "src" : "dst", host());
  add(is_source ? "sport" : "port", port.substr(0, port.find_first_of("()")));
}

bool Message::split_asa(std::string_view text, bool has_time) {
  text = after(text, contains(text, "%ASA-") ? "%ASA-" : "%FTD-");
  const std::string_view code = take_word(text);
  if (code.size() <= 7) return false;
  const std::string_view number = code.substr(code.size() - 7, 6);
  const auto* const form = std::ranges::find_if(kAsaMessages, [&](const AsaMessage& it) {
    return is_among(number, it.ids) && contains(text, it.required);
  });
  if (form == std::end(kAsaMessages)) return false;
  const bool is_permit = form->event == "Permit";
  if (!has_time && (is_permit || !is_among(number, kAsaIdsWithoutTime))) return false;
  std::string_view words = text;
  for (int i = 0; i < form->words_before_protocol; ++i) take_word(words);
  const std::string_view protocol = take_word(words);
  // Only its ports tie a permit to the message that builds its connection.
  if (is_permit && !is_among(protocol, "tcp udp")) return false;
  if (consume(words, "for user ")) take_word(words);
  add("proto", protocol == "protocol" ? take_word(words) : protocol);
  const bool is_turned = text.starts_with("Built outbound");
  add_asa_end(form->first.empty() ? words : after(text, form->first), !is_turned,
              form->interfaces > 1);
  add_asa_end(after(text, form->second), is_turned, form->interfaces > 0);
  add("asa.event", form->event);
  std::string_view behind = after(text, " connection ");
  if (const std::string_view id = take_word(behind); is_number(id)) add("conn_id", id);
  if (std::string_view duration = after(text, " duration "); !duration.empty())
    add("duration", take_word(duration));
  return true;
}

// Junos's plain syslog. Releases differ in the words between the ends and the protocol, which are a
// service and rules of NAT. The protocol is followed by a policy, two zones and the session's id.
bool Message::split_srx(std::string_view text) {
  const size_t tag = text.find("RT_FLOW_SESSION_");
  if (tag == text.npos || contains(text, "source-address=")) return false;
  std::vector<std::string_view> words;
  split_into(words, text.substr(tag), ' ', absl::SkipEmpty());
  const auto ends = std::ranges::find_if(words, [](auto word) { return contains(word, "->"); });
  if (ends == words.end()) return false;
  const std::string_view source = ends->substr(0, ends->find("->"));
  const std::string_view destination = after(*ends, "->");
  add("syslog.tag", words[0]);
  add("source-address", source.substr(0, source.find('/')));
  add("source-port", after(source, "/"));
  add("destination-address", destination.substr(0, destination.find('/')));
  const bool is_denial = contains(words[0], "DENY");
  const auto word = [&](size_t at) { return at < words.size() ? words[at] : std::string_view(); };
  for (size_t at = ends - words.begin() + 2; at < words.size(); ++at) {
    const std::string_view protocol = words[at].substr(0, words[at].find('('));
    const bool fits =
        is_denial ? protocol != words[at] : words[at - 1] != "rule" && is_number(word(at + 4));
    if (!fits || !is_number(protocol)) continue;
    add("destination-port", after(destination, "/"));  // A line that ends sooner may end inside it.
    add("protocol-id", protocol);
    add("session-id-32", is_denial ? "" : word(at + 4));
    if (contains(words[0], "CLOSE")) add("elapsed-time", word(at + 7));
    break;
  }
  return true;
}

// Linux names a packet's flags and its fragment so, and Juniper the event.
void Message::add_bare_word(std::string_view word) {
  if (is_among(word, "SYN ACK FIN RST PSH")) flags_ += word[0];
  if (consume(word, "FRAG:")) add("FRAG", word);
  if (word.starts_with("RT_FLOW_")) add("syslog.tag", word);
}

// CEF's header has a version, a vendor, a product and its version, and an event's class and name.
// Palo Alto's firewalls give a log's subtype and then its type, and its logging service the
// reverse.
void Message::add_cef_event(std::string_view header) {
  std::array<std::string_view, 6> fields;
  for (std::string_view& field : fields) {
    field = header.substr(0, header.find('|'));
    header = after(header, "|");
  }
  const auto [version, vendor, product, release, event_class, name] = fields;
  add("cef.event_class", event_class);
  add("cef.event_name", name);
  if (vendor != "Palo Alto Networks" || !is_among(product, "PAN-OS LF")) return;
  const bool is_type_first = is_among(event_class, "traffic");
  add("panos.type", is_type_first || is_among(name, "traffic") ? "traffic" : "other");
  add("panos.subtype", is_type_first ? name : event_class);
}

bool Message::split_pairs(std::string_view text) {
  const bool is_cef = contains(text, "CEF:");
  text = text.substr(0, text.find(" [SRC="));  // An ICMP error quotes the packet that caused it.
  flags_.clear();
  if (is_cef) add_cef_event(after(text, "CEF:"));
  while (!text.empty()) {
    const size_t size = std::ranges::find_if_not(text, is_in_name) - text.begin();
    if (size > 0 && size < text.size() && text[size] == '=') {
      const std::string_view name = text.substr(0, size);
      text.remove_prefix(size + 1);
      if (name == "SRC") flags_.clear();  // The words before it are a rule's prefix.
      add(is_cef && name == "cnt" ? "count" : name, take_value(text, is_cef));
      if (is_cef && name == "cat")
        add("cef.category", values_.back().substr(0, values_.back().find(':')));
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
