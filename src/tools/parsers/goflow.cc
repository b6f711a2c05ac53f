#include "tools/parsers/goflow.h"

#include <fmt/compile.h>

#include <algorithm>
#include <protozero/pbf_reader.hpp>

#include "tools/parsers/flow.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

// The members of goflow2's FlowMessage that matter. Those from kReceivedSeconds on are the times
// of 1.x, which stand in for those of 2.x.
enum Member : uint8_t {
  kSrcAddr,
  kDstAddr,
  kSampler,
  kType,
  kRate,
  kOctets,
  kPacketCount,
  kProtocol,
  kFromPort,
  kToPort,
  kTcpFlags,
  kFragmentOffset,
  kFlowDirection,
  kInIf,
  kOutIf,
  kReceivedNs,
  kStartNs,
  kEndNs,
  kReceivedSeconds,
  kStartSeconds,
  kEndSeconds,
  kStartMs,
  kEndMs,
  kMembers,
};

constexpr std::array<uint8_t, kMembers> kTags = {6,  7,  11, 1,   3,   9,   10, 20, 21, 22, 26, 36,
                                                 42, 18, 19, 110, 111, 112, 2,  38, 5,  63, 64};
constexpr std::array<std::string_view, kReceivedSeconds> kNames = {
    "src_addr",           "dst_addr",        "sampler_address", "type",
    "sampling_rate",      "bytes",           "packets",         "proto",
    "src_port",           "dst_port",        "tcp_flags",       "fragment_offset",
    "flow_direction",     "in_if",           "out_if",          "time_received_ns",
    "time_flow_start_ns", "time_flow_end_ns"};

constexpr auto kMemberOfTag = [] {
  std::array<Member, 128> members{};
  members.fill(kMembers);
  for (size_t member = 0; member < kMembers; ++member) members[kTags[member]] = Member(member);
  return members;
}();

constexpr uint64_t kSflow = 1;
constexpr size_t kSampleFrames = 8;  // If none of these is a flow, the bytes are something else.

struct Message {
  std::array<std::string_view, kType> addresses;
  std::array<uint64_t, kMembers> numbers{};
};

// Returns false unless the bytes have the types of a FlowMessage, and an address. A record of
// ARP or the like has at least its exporter's.
bool decode(std::string_view bytes, Message& message) try {
  using enum protozero::pbf_wire_type;
  auto& [addresses, numbers] = message;
  for (protozero::pbf_reader reader(bytes.data(), bytes.size()); reader.next();) {
    const Member member =
        reader.tag() < kMemberOfTag.size() ? kMemberOfTag[reader.tag()] : kMembers;
    // Early builds of 1.x had an address under the tag that became a time in milliseconds.
    if (member == kMembers || (member == kStartMs && reader.wire_type() != varint)) {
      reader.skip();
    } else if (reader.wire_type() != (member < kType ? length_delimited : varint)) {
      return false;
    } else if (member < kType) {
      const protozero::data_view view = reader.get_view();
      addresses[member] = {view.data(), view.size()};
    } else {
      numbers[member] = reader.get_uint64();
    }
  }
  // A small number is no time: 2.x, for one, gave the tag of 1.x's start to IP's flags.
  const auto stand_in = [&](Member time, Member other, uint64_t unit) {
    if (numbers[time] == 0 && numbers[other] > UINT16_MAX && numbers[other] <= UINT64_MAX / unit) {
      numbers[time] = numbers[other] * unit;
    }
  };
  stand_in(kStartNs, kStartMs, 1'000'000);
  stand_in(kEndNs, kEndMs, 1'000'000);
  stand_in(kStartNs, kStartSeconds, 1'000'000'000);
  stand_in(kEndNs, kEndSeconds, 1'000'000'000);
  stand_in(kReceivedNs, kReceivedSeconds, 1'000'000'000);
  const auto is_address = [](std::string_view it) { return it.size() == 4 || it.size() == 16; };
  return std::ranges::any_of(addresses, is_address);
} catch (const protozero::exception&) {
  return false;
}

using Text = std::array<char, 40>;

std::string_view text_of(const Message& message, size_t member, Text& text) {
  if (member == kType) return message.numbers[kType] == kSflow ? "SFLOW_5" : "";
  char* end = text.data();
  if (member > kType) return {end, fmt::format_to(end, FMT_COMPILE("{}"), message.numbers[member])};
  const std::string_view address = message.addresses[member];
  const auto byte = [&](size_t at) { return unsigned{static_cast<uint8_t>(address[at])}; };
  if (address.size() == 4) {
    for (size_t at = 0; at < 4; ++at) end = fmt::format_to(end, FMT_COMPILE("{}."), byte(at));
  } else if (address.size() == 16) {
    for (size_t at = 0; at < 16; at += 2) {
      end = fmt::format_to(end, FMT_COMPILE("{:x}:"), byte(at) << 8 | byte(at + 1));
    }
  } else {
    return {};
  }
  return {text.data(), end - 1};
}

// Takes a length off `bytes`, and then as many bytes, if they are there.
std::optional<std::string_view> take_frame(std::string_view& bytes) try {
  const char* begin = bytes.data();
  const uint64_t size = protozero::decode_varint(&begin, begin + bytes.size());
  bytes.remove_prefix(begin - bytes.data());
  if (size > bytes.size()) return {};
  bytes.remove_prefix(size);
  return std::string_view(begin, size);
} catch (const protozero::exception&) {
  return {};
}

}  // namespace

Goflow::Goflow(const Options& options)
    : options_(options), columns_(Columns::find(kNames, options.mapping)) {}

bool Goflow::parse(std::string_view bytes, std::vector<Row>& rows) const {
  // A bare flow mostly begins with the tag of its type. As a length, that is too short for a flow.
  if (bytes.starts_with('\x08')) return parse_bare(bytes, rows);
  parse_framed(bytes, rows);
  if (std::ranges::none_of(rows, &Row::is_torn)) return true;
  // The start of a bare flow may pass for a frame by chance.
  if (std::vector<Row> bare; parse_bare(bytes, bare) || std::ranges::all_of(rows, &Row::is_torn)) {
    rows = std::move(bare);
  }
  return !rows.empty();
}

void Goflow::parse_framed(std::string_view bytes, std::vector<Row>& rows) const {
  while (!bytes.empty()) {
    if (consume(bytes, "\n")) continue;  // goflow2 may put a line end behind each flow.
    const auto frame = take_frame(bytes);
    if (!frame) return rows.push_back(Row::torn("its last flow is cut short"));
    if (!parse_bare(*frame, rows)) rows.push_back(Row::torn("one of its flows is damaged"));
    if (rows.size() == kSampleFrames && std::ranges::all_of(rows, &Row::is_torn)) return;
  }
}

bool Goflow::parse_bare(std::string_view bytes, std::vector<Row>& rows) const {
  Message message;
  if (!decode(bytes, message)) return false;
  std::array<Text, kNames.size()> texts;
  const Fields fields =
      gather(columns_, [&](size_t at) { return text_of(message, at, texts[at]); });
  rows.push_back(columns_.fault.empty()
                     ? parse_flow(fields, flows::DecimalMark::kPoint, columns_, options_)
                     : Row::broken("goflow2's protobuf has {}", columns_.fault));
  return true;
}

}  // namespace tidecp::parsers
