#include "tools/parsers/values.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <netdb.h>

#include <algorithm>

#include "flows/number.h"
#include "flows/scan.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

using flows::DecimalMark;
using flows::Reading;

std::optional<uint16_t> port_named(std::string_view name) {
  static const auto kPorts = [] {
    absl::flat_hash_map<std::string, uint16_t> ports;
    while (const servent* service = getservent()) {
      ports.emplace(service->s_name, ntohs(service->s_port));
      for (char** alias = service->s_aliases; *alias != nullptr; ++alias) {
        ports.emplace(*alias, ntohs(service->s_port));
      }
    }
    endservent();
    return ports;
  }();
  const auto found = kPorts.find(lowered(name));
  return found == kPorts.end() ? std::nullopt : std::optional(found->second);
}

// Takes the first run of letters off `text`. A capital after a small letter begins another.
std::string_view take_letters(std::string_view& text) {
  text.remove_prefix(std::ranges::find_if(text, absl::ascii_isalpha) - text.begin());
  size_t size = 0;
  while (size < text.size() && absl::ascii_isalpha(text[size]) &&
         !(size > 0 && absl::ascii_islower(text[size - 1]) && absl::ascii_isupper(text[size]))) {
    ++size;
  }
  const std::string_view word = text.substr(0, size);
  text.remove_prefix(size);
  return word;
}

// The words of events, in small letters. Those that only name a connection have no phase.
const absl::flat_hash_map<std::string, Phase>& event_words() {
  static const auto kWords = [] {
    absl::flat_hash_map<std::string, Phase> words;
    for (auto [list, phase] : {std::pair(kConnectionWords, Phase::kNone),
                               {kBeginWords, Phase::kBegin},
                               {kInterimWords, Phase::kInterim},
                               {kEndWords, Phase::kEnd}}) {
      while (!list.empty()) words.emplace(take_word(list), phase);
    }
    return words;
  }();
  return kWords;
}

// Exporters write such a date for a time that they do not know.
bool is_in_1970(std::string_view time) {
  return time.size() > 4 && (time[4] == '-' || time[4] == '/') &&
         (time.starts_with("1970") ||
          time.starts_with("1969"));  // The latter is west of Greenwich.
}

}  // namespace

bool is_unset(std::string_view text) {
  const auto is_nought = [](char c) { return c == '0' || c == '.'; };
  return std::ranges::all_of(text, is_nought) || text == "-" || text == "::" || is_in_1970(text) ||
         text.starts_with("0000-") || text == "<unknown>.0";
}

bool is_address(std::string_view text) { return static_cast<bool>(flows::read_address(text)); }

bool names_two_hosts(std::string_view line) {
  std::vector<std::string_view> fields;
  split_into(fields, line, absl::ByAnyChar("\t,;| \""), absl::SkipEmpty());
  return std::ranges::count_if(fields, is_address) >= 2;
}

bool is_among(std::string_view word, std::string_view list) {
  if (word.empty()) return false;
  for (size_t start = 0; start < list.size();) {
    size_t end = start;
    while (end < list.size() && list[end] != ' ') ++end;
    if (end - start == word.size() &&
        absl::EqualsIgnoreCase(to_absl(word), to_absl(list.substr(start, end - start)))) {
      return true;
    }
    start = end + 1;
  }
  return false;
}

Reading<uint16_t> read_port_or_name(std::string_view text, DecimalMark mark) {
  const Reading<uint16_t> port = flows::read_port(text, mark);
  if (port) return port;
  const auto named = port_named(text);
  return named ? Reading<uint16_t>{*named} : port;
}

uint8_t parse_flags(std::string_view text, FlagsForm form) {
  uint32_t flags = 0;
  if (form == FlagsForm::kBothSides)
    text = text.substr(0, contains(text, "_") ? text.find('_') : 0);
  if (text.empty()) return 0;
  if (form == FlagsForm::kHex || text.starts_with("0x")) {
    return absl::SimpleHexAtoi(to_absl(text), &flags) ? flags : 0;
  }
  if (absl::ascii_isdigit(text[0])) return flows::read_port(text, DecimalMark::kPoint).value;
  static constexpr std::string_view kWords[] = {"FIN", "SYN", "RST", "PSH", "ACK", "URG"};
  constexpr uint8_t kOtherLetter = 1 << std::size(kWords);
  static constexpr auto kBits = [] {
    std::array<uint8_t, 256> bits{};
    for (int letter = 'A'; letter <= 'Z'; ++letter) {
      const size_t bit = std::string_view("FSRPAU").find(static_cast<char>(letter));
      bits[letter] = bits[letter - 'A' + 'a'] = bit < std::size(kWords) ? 1 << bit : kOtherLetter;
    }
    bits['C'] = bits['E'] = bits['W'] = 0;
    return bits;
  }();
  for (const unsigned char letter : text) flags |= kBits[letter];
  if ((flags & kOtherLetter) == 0) return flags;
  flags = 0;
  const std::string upper = absl::AsciiStrToUpper(to_absl(text));
  for (size_t bit = 0; bit < std::size(kWords); ++bit) flags |= contains(upper, kWords[bit]) << bit;
  return flags;
}

uint32_t microseconds_of(std::string_view time) {
  using flows::Block;
  const auto mark =
      time.begin() + flows::find_byte(time, [](Block it) { return (it == '.') | (it == ','); });
  if (mark == time.end() &&
      flows::find_byte(time, [](Block it) { return (it < '0') | (it > '9'); }) < time.size())
    return 0;
  auto digit = mark != time.end() ? mark + 1 : time.begin() + std::min<size_t>(10, time.size());
  uint32_t microseconds = 0;
  for (int place = 0; place < 6; ++place) {
    const bool more = digit != time.end() && absl::ascii_isdigit(*digit);
    microseconds = microseconds * 10 + (more ? *digit++ - '0' : 0);
  }
  return microseconds;
}

int64_t parse_duration(std::string_view text, double unit) {
  constexpr double kMaxSeconds = 1e8;
  double seconds = 0;
  for (const absl::string_view part : absl::StrSplit(to_absl(text), ':')) {
    seconds = 60 * seconds + flows::parse_number<double>({part.data(), part.size()}).value_or(NAN);
  }
  seconds *= unit;
  return seconds > 0 && seconds < kMaxSeconds ? static_cast<int64_t>(seconds * 1e6) : 0;
}

Phase phase_named(std::string_view event) {
  Phase phase = Phase::kNone;
  bool names_connection = false;
  size_t words = 0;
  for (auto word = take_letters(event); !word.empty(); word = take_letters(event), ++words) {
    const auto known = event_words().find(lowered(word));
    if (known == event_words().end()) continue;
    if (known->second == Phase::kNone) {
      names_connection = true;
    } else if (phase != Phase::kNone && phase != known->second) {
      return Phase::kNone;  // A record of both the start and the end is a whole connection.
    } else {
      phase = known->second;
    }
  }
  return words == 1 || names_connection ? phase : Phase::kNone;
}

}  // namespace tidecp::parsers
