#include "findings/packed.h"

#include <absl/strings/str_replace.h>

#include <ranges>

#include "findings/policy.h"
#include "findings/runs.h"
#include "findings/sites.h"
#include "flows/address.h"

// The bytes are, in this order: the near end, the ports, the components, the hosts at the
// other end, and then all that no filter reads. The *near* end is the subject's host, with a
// beacon's other addresses, or else a distributed scan's target and sources. A whole finding ends
// with its `parts`, which in one source's scan come after its `memory`.

namespace tidecp::findings {
namespace {

constexpr Key kAnyHost = flows::ipv4(0);

// A stored reason has the byte 0x80 + i in place of phrase i, so new ones go at the end.
constexpr std::array<std::string_view, 22> kPhrases = {
    "Tried one port of ",
    "Tried ",
    " ports of one host, up to ",
    " hosts, up to ",
    " in a bin and ",
    " in a bin.",
    " in a block of 256 addresses.",
    " It scanned ",
    " hosts in all.",
    " It swept ",
    " ports in all.",
    "Sent about ",
    " steady callers. The steadiest sent about ",
    " flows a bin, give or take ",
    "%, for ",
    " bins. Hardly anyone else calls this destination.",
    " bins. The destination has other callers too.",
    " It moves among ",
    " addresses.",
    "Between them, the sources tried ",
    " hosts in one network. None tried more than ",
    " ports of one host. None tried more than "};

std::string abbreviated(const std::string& reason) {
  static const auto codes = [] {
    std::vector<std::pair<std::string, std::string>> pairs;
    pairs.reserve(kPhrases.size());
    for (int code = 0x80; const std::string_view phrase : kPhrases)
      pairs.emplace_back(phrase, std::string(1, static_cast<char>(code++)));
    return pairs;
  }();
  return absl::StrReplaceAll(reason, codes);
}

std::string spelt_out(std::string_view abbreviated) {
  std::string reason;
  for (const char& letter : abbreviated) {
    const size_t phrase = static_cast<uint8_t>(letter) - size_t{0x80};
    reason += phrase < kPhrases.size() ? kPhrases[phrase] : std::string_view(&letter, 1);
  }
  return reason;
}

// A mode's set and its list. Most lists are the start of their set, and then cost only a number.
void put_mode(wire::Writer& writer, const std::vector<Key>& list, const KeySet& set, Key near) {
  const std::vector<KeyRange> ranges = set.ranges();
  const bool is_start = keys_of(ranges, list.size()) == list;
  put_runs(writer, ranges, near);
  put_keys(writer, is_start ? std::span<const Key>() : list, near);
  writer.varint(2 * (is_start ? list.size() : 0) + uint64_t{set.is_exact});
}

void get_mode(wire::Reader& reader, std::vector<Key>& list, KeySet& set, Key near) {
  const std::vector<KeyRange> ranges = get_runs(reader, near);
  list = get_keys(reader, near);
  const uint64_t flags = reader.varint();
  if (list.empty()) list = keys_of(ranges, std::min(flags / 2, kPolicy.listed_sources));
  set = {KeySet::of(ranges, SIZE_MAX).packed, flags % 2 == 1};
}

template <class Visit>
void visit_mode(wire::Reader& reader, Key near, Visit visit) {
  visit_runs(reader, near, visit);
  visit_runs(reader, near, visit);
  reader.varint();
}

void skip(KeyRange /*run*/) {}

template <class Visit>
void visit_near_end(wire::Reader& reader, Kind kind, Visit visit) {
  if (kind != Kind::kDistributedScan) return visit_runs(reader, kAnyHost, visit);
  reader.get<Subject>();
  visit_mode(reader, kAnyHost, visit);
}

// Bins are written in units of their greatest common divisor, which makes them consecutive.
void put_hours(wire::Writer& writer, const Finding& finding) {
  uint64_t unit = finding.first_seen.low;
  for (const Key hour : finding.hours) unit = std::gcd(unit, hour.low);
  unit = std::max<uint64_t>(unit, 1);
  std::vector<Key> bins{{0, finding.first_seen.low / unit}};
  for (const Key hour : finding.hours) bins.push_back({0, hour.low / unit});
  writer.varint(unit);
  put_keys(writer, bins, {});
}

void get_hours(wire::Reader& reader, Finding& finding) {
  const uint64_t unit = reader.varint();
  finding.hours = get_keys(reader, {});
  if (finding.hours.size() < 2) throw Error(Code::kCorrupt, "a finding has no bin");
  for (Key& hour : finding.hours) hour.low *= unit;
  finding.first_seen = finding.hours.front();
  finding.hours.erase(finding.hours.begin());
}

// That of a finding which is stored without one, as are all of earlier releases.
Standing implied_standing(Kind kind) { return {.is_provisional = kind != Kind::kBeacon}; }

Bytes parts_of(const Finding& it) {
  const bool has_memory =
      is_of_one_source(it.kind) && (it.memory != ScanMemory() || !it.parts.empty());
  return has_memory ? wire::encode(it.memory) + it.parts : it.parts;
}

Bytes encode(const Finding& it, const Bytes& parts = {}) {
  const bool is_beacon = it.kind == Kind::kBeacon;
  const Detail& detail = it.detail;
  wire::Writer writer;
  if (it.kind == Kind::kDistributedScan) {
    writer.put(it.target);
    put_mode(writer, it.src, it.scanners, kAnyHost);
  } else {
    put_keys(writer, is_beacon ? it.dst : it.src, kAnyHost);
  }
  put_mode(writer, it.port, detail.ports, {});
  writer.put(it.components);
  put_mode(writer, is_beacon ? it.src : it.dst, detail.hosts, kAnyHost);
  put_hours(writer, it);
  // Only a scan has a likeness, and only a beacon reads the length of a bin.
  const auto likeness = static_cast<uint64_t>(it.looks_like);
  writer.put(std::array{it.sources, it.destinations, it.ports,
                        likeness != 0 ? likeness : detail.bin_seconds});
  writer.put(it.flows);
  writer.put(detail.is_rare);
  writer.put(abbreviated(it.reason));
  writer.put(detail.targets);
  writer.put(detail.callers);
  writer.put(it.caller_scores);
  writer.put(it.weight);
  writer.put(it.seen_before);
  // 0.6.0 stops reading here.
  if (it.standing != implied_standing(it.kind) || it.expired != Expired() || !parts.empty())
    writer.put(std::pair(it.standing, it.expired));
  return writer.take() + parts;
}

// Leaves the first of a list, and a few ranges that hold all of the mode's labels.
void shorten(std::vector<Key>& list, KeySet& set) {
  const bool was_exact = set.is_exact;
  set = KeySet::of(Networks::of(set.ranges(), list).ranges(), kPolicy.summary_ranges);
  set.is_exact &= was_exact;
  list.resize(std::min(list.size(), kPolicy.summary_labels));
}

Finding summary_of(Finding finding) {
  const bool is_beacon = finding.kind == Kind::kBeacon;
  Detail& detail = finding.detail;
  shorten(is_beacon ? finding.src : finding.dst, detail.hosts);
  shorten(finding.port, detail.ports);
  if (finding.kind == Kind::kDistributedScan) shorten(finding.src, finding.scanners);
  for (KeySet* set : {&finding.expired.hosts, &finding.expired.ports, &finding.expired.sources}) {
    if (std::vector<Key> none; !set->packed.empty()) shorten(none, *set);
  }
  // Without the callers, to hide one cannot correct the figures.
  detail.hosts.is_exact &= detail.ports.is_exact && !is_beacon;
  detail.callers.clear();
  finding.caller_scores.clear();
  if (detail.targets.size() > kPolicy.summary_target_bytes) detail.targets.clear();
  return finding;
}

wire::Reader reader_of(const Packed& packed) {
  return wire::Reader((packed.whole.empty() ? packed.summary : packed.whole).view());
}

// Whether a host at the near end, or one at the other end, is among these.
bool names(const Packed& packed, const Networks& hosts, bool at_near_end, bool at_other_end) {
  if (hosts.empty()) return false;
  bool found = false;
  wire::Reader reader = reader_of(packed);
  visit_near_end(reader, packed.kind,
                 [&](KeyRange run) { found |= at_near_end && hosts.meets(run); });
  if (found || !at_other_end) return found;
  visit_mode(reader, {}, skip);
  reader.get<std::vector<uint64_t>>();
  visit_mode(reader, kAnyHost, [&](KeyRange run) { found = found || hosts.meets(run); });
  return found;
}

}  // namespace

Packed Packed::of(const Finding& finding) {
  Packed packed{finding.id,    finding.born,     finding.kind,
                finding.score, site_of(finding), Blob(encode(finding))};
  if (packed.summary.size() > kPolicy.most_summary_bytes)
    packed.whole = std::exchange(packed.summary, Blob(encode(summary_of(finding))));
  if (const Bytes parts = parts_of(finding); !parts.empty())
    packed.whole = Blob(encode(finding, parts));
  return packed;
}

Finding Packed::unpack() const {
  const bool is_beacon = kind == Kind::kBeacon;
  Finding it{.id = id, .born = born, .kind = kind, .score = score};
  Detail& detail = it.detail;
  wire::Reader reader = reader_of(*this);
  if (kind == Kind::kDistributedScan) {
    it.target = reader.get<Subject>();
    get_mode(reader, it.src, it.scanners, kAnyHost);
  } else {
    (is_beacon ? it.dst : it.src) = get_keys(reader, kAnyHost);
  }
  get_mode(reader, it.port, detail.ports, {});
  it.components = reader.get<std::vector<uint64_t>>();
  get_mode(reader, is_beacon ? it.src : it.dst, detail.hosts, kAnyHost);
  get_hours(reader, it);
  for (uint64_t* number : {&it.sources, &it.destinations, &it.ports, &detail.bin_seconds})
    *number = reader.varint();
  if (!is_beacon && detail.bin_seconds < kLikenessNames.size())
    it.looks_like = static_cast<Likeness>(std::exchange(detail.bin_seconds, 0));
  it.flows = reader.get<double>();
  detail.is_rare = reader.get<bool>();
  it.reason = spelt_out(reader.raw(reader.count()));
  detail.targets = reader.get<Bytes>();
  detail.callers = reader.get<Bytes>();
  it.caller_scores = reader.get<std::vector<float>>();
  it.weight = reader.get<float>();
  it.seen_before = reader.get<std::optional<uint64_t>>();
  it.standing = implied_standing(kind);
  if (!reader.rest().empty())
    std::tie(it.standing, it.expired) = reader.get<std::pair<Standing, Expired>>();
  if (is_of_one_source(kind) && !reader.rest().empty()) it.memory = reader.get<ScanMemory>();
  it.parts = reader.rest();
  return it;
}

Subject Packed::subject() const {
  Subject subject{kind};
  wire::Reader reader(summary.view());
  if (kind == Kind::kDistributedScan) return reader.get<Subject>();
  size_t hosts = 0;
  visit_runs(reader, kAnyHost, [&](KeyRange run) {
    subject.host = run.first;
    hosts += run.first == run.last ? 1 : 2;
  });
  if (hosts > 1) return shortened().unpack().subject();
  if (kind == Kind::kBeacon)
    visit_mode(reader, {}, [&](KeyRange run) { subject.port = run.first; });
  return subject;
}

bool Packed::names_any(const Networks& hosts) const { return names(*this, hosts, true, true); }

bool Packed::has_source_among(const Networks& hosts) const {
  return names(*this, hosts, kind != Kind::kBeacon, kind == Kind::kBeacon);
}

bool Packed::has_destination_among(const Networks& hosts) const {
  return names(*this, hosts, kind == Kind::kBeacon, kind != Kind::kBeacon);
}

bool Packed::has_port(Key port) const {
  bool found = false;
  wire::Reader reader = reader_of(*this);
  visit_near_end(reader, kind, skip);
  visit_mode(reader, {}, [&](KeyRange run) { found |= run.first <= port && port <= run.last; });
  return found;
}

std::vector<uint64_t> Packed::components() const {
  wire::Reader reader(summary.view());
  visit_near_end(reader, kind, skip);
  visit_mode(reader, {}, skip);
  return reader.get<std::vector<uint64_t>>();
}

}  // namespace tidecp::findings
