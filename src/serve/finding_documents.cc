#include "serve/finding_documents.h"

#include "findings/policy.h"
#include "findings/reach.h"

namespace tidecp::serve {
namespace {

using findings::Finding;
using std::string_view_literals::operator""sv;

// Of each end, as many as an alert's summary shows. Naming all would double a reply, and add 40% to
// its cost (journal/networks.md).
constexpr size_t kNamedHosts = 3;

// The lists that lack some of a finding's labels.
json::array cut_lists(const FindingView& shown, size_t top) {
  const auto& [finding, case_key, unknown, is_shared, is_part, uncounted] = shown;
  const auto lacks = [&](const std::vector<Key>& list, uint64_t count, bool is_unknown) {
    return is_unknown || std::min(top, list.size()) < count;
  };
  const bool of_ports = scans_ports(finding);
  json::array names;
  if (lacks(finding.src, finding.sources, uncounted.sources)) names.emplace_back("src");
  if (lacks(finding.dst, finding.destinations,
            (unknown.targets && !of_ports) || uncounted.destinations))
    names.emplace_back("dst");
  if (lacks(finding.port, finding.ports, (unknown.targets && of_ports) || uncounted.ports))
    names.emplace_back("port");
  if (finding.first_seen < finding.hours.front()) names.emplace_back("hours");
  return names;
}

// Whether filters know all that a finding counted.
bool filters_are_exact(const Finding& finding) {
  return finding.detail.hosts.is_exact && finding.scanners.is_exact &&
         (finding.kind != findings::Kind::kBeacon ||
          finding.sources <= findings::kPolicy.kept_callers);
}

// Takes what would still count the hidden hosts out of a finding's document, or out of its growth.
void drop_unknown(json::object& item, const FindingView& shown) {
  json::object& counts = item.at("counts").as_object();
  if (shown.unknown.sources || shown.uncounted.sources) counts["sources"] = nullptr;
  if (shown.uncounted.destinations) counts["destinations"] = nullptr;
  if (shown.uncounted.ports) counts["ports"] = nullptr;
  if (!shown.unknown.targets) return;
  const bool of_ports = scans_ports(shown.finding);
  counts[of_ports ? "ports" : "destinations"] = nullptr;
  item[of_ports ? "port" : "dst"].emplace_array();
}

void add_case(json::object& item, const findings::Case& it) {
  item["status"] = name_of(it.status);
  item["owner"] = it.owner.empty() ? json::value() : json::value(it.owner);
  json::array& notes = item["notes"].emplace_array();
  for (const findings::Note& note : it.notes)
    notes.push_back(
        json::object{{"author", note.author}, {"time", note.time}, {"text", note.text}});
}

}  // namespace

json::array FindingWriter::labels(int mode, std::span<const Key> keys, size_t most) const {
  return labels_json(notation, mode, keys.first(std::min(most, keys.size())));
}

// The item's lists are the first of these keys.
void FindingWriter::add_names(json::object& item, std::span<const Key> src,
                              std::span<const Key> dst) const {
  if (networks->empty()) return;
  networks::Table::Finder finder(*networks);
  fmt::memory_buffer text;
  std::span<const Key> earlier;
  for (const auto& [mode, keys] : {std::pair("src", src), {"dst", dst}}) {
    const json::array& hosts = item.at(mode).get_array();
    const size_t named = std::min(hosts.size(), kNamedHosts);
    for (size_t i = 0; i < named; ++i) {
      if (scope != nullptr && !scope->sees_name_of(keys[i])) continue;
      const std::string_view name = finder.name_of(notation.sites().host_of(keys[i]));
      if (name.empty() || std::ranges::count(earlier, keys[i]) > 0) continue;
      text.append(text.size() == 0 ? R"({")"sv : R"(, ")"sv);
      text.append(hosts[i].get_string());
      text.append(R"(": ")"sv);
      for (const char letter : name) {  // It has no control character.
        if (letter == '"' || letter == '\\') text.push_back('\\');
        text.push_back(letter);
      }
      text.push_back('"');
    }
    earlier = keys.first(named);
  }
  if (text.size() == 0) return;
  text.push_back('}');
  item.emplace("names", verbatim({text.data(), text.size()}));
}

json::object FindingWriter::listed(const FindingView& shown) const {
  const Finding& finding = shown.finding;
  for (const std::vector<Key>* hosts : {&finding.src, &finding.dst}) {
    if (!hosts->empty()) networks->prefetch(hosts->front());
  }
  json::array components;
  for (const uint64_t id : finding.components) {
    if (version == nullptr || std::ranges::count(version->components, id, &Component::id) > 0)
      components.push_back(id);
  }
  json::object item{{"id", finding.id},
                    {"kind", findings::name_of(finding.kind)},
                    {"component", components.empty() ? json::value() : components.front()},
                    {"components", components},
                    {"born", finding.born},
                    {"score", float_json(finding.score)},
                    {"reason", finding.reason},
                    {"src", labels(flows::kSrc, finding.src, top)},
                    {"dst", labels(flows::kDst, finding.dst, top)},
                    {"port", labels(flows::kPort, finding.port, top)},
                    {"counts", json::object{{"sources", finding.sources},
                                            {"destinations", finding.destinations},
                                            {"ports", finding.ports},
                                            {"flows", finding.flows}}},
                    {"hours", labels(flows::kHour, finding.hours)},
                    {"first_seen", finding.first_seen.low},
                    {"last_seen", finding.hours.back().low}};
  drop_unknown(item, shown);
  add_names(item, finding.src, finding.dst);
  if (shown.unknown.flows) {
    item["counts"].at("flows") = nullptr;
    item["reason"] = shown.is_part ? "It has hosts of others too, so its figures are left out."
                                   : "There was no room for its figures without the hidden hosts.";
  }
  if (shown.is_shared) item["shared"] = true;
  if (finding.looks_like != findings::Likeness::kNone)
    item["looks_like"] = name_of(finding.looks_like);
  item["seen_before"] = finding.seen_before ? json::value(*finding.seen_before) : json::value();
  if (shown.is_part || !finding.detail.is_missing()) {
    item["cut"] = cut_lists(shown, top);
    item["filters_exact"] = filters_are_exact(finding);
  }
  if (triage != nullptr) add_case(item, triage->case_of(shown));
  return item;
}

json::object FindingWriter::in_history(const findings::Revision& revision,
                                       const FindingView& shown) const {
  json::object item = listed(shown);
  item["ended"] = revision.is_current() ? json::value() : json::value(revision.until);
  if (revision.cause != findings::Cause::kUnknown) item["cause"] = name_of(revision.cause);
  return item;
}

json::object FindingWriter::event(const findings::Event& event, const FindingView& shown,
                                  const findings::Growth& growth) const {
  using findings::Event;
  json::object item{{"id", event.number},
                    {"type", Event::kTypeNames.at(static_cast<size_t>(event.type))},
                    {"version", event.version}};
  if (event.type == Event::Type::kGrew) {
    const size_t most = findings::kPolicy.labels_of_growth;
    item["new"] = json::object{{"src", labels(flows::kSrc, growth.src.first, most)},
                               {"dst", labels(flows::kDst, growth.dst.first, most)},
                               {"port", labels(flows::kPort, growth.port.first, most)},
                               {"counts", json::object{{"sources", growth.src.count},
                                                       {"destinations", growth.dst.count},
                                                       {"ports", growth.port.count}}}};
    drop_unknown(item["new"].as_object(), shown);
    add_names(item["new"].as_object(), growth.src.first, growth.dst.first);
  }
  if (event.type == Event::Type::kEnded) item["cause"] = name_of(event.cause);
  item["finding"] = listed(shown);
  return item;
}

json::object kinds_json(const findings::ByKind& counts) {
  json::object kinds;
  for (size_t kind = 0; kind < findings::kKindNames.size(); ++kind)
    kinds[findings::kKindNames[kind]] = counts.counts[kind];
  return kinds;
}

}  // namespace tidecp::serve
