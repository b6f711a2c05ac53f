#include "findings/survey/dealing.h"

#include <cmath>

#include "base/parallel.h"

namespace tidecp::findings {
namespace {

// In each of its turns a source sends a part of its blocks, and only the cells of those are read.
struct Schedule {
  struct Span {
    uint64_t first = 0;  // It may wrap around.
    uint64_t turns = 1;
  };

  uint64_t turns = 1;
  std::vector<Span> by_source;
};

// Collective. A turn sends about what one use of memory allows, and receives no more on average.
Schedule schedule_of(Team& team, std::span<const Dealt> sources, const Terms& terms) {
  constexpr double kBytesOfFibre = 64;
  constexpr size_t kMostBytes = size_t{256} << 20;
  const auto bytes = std::clamp<size_t>(terms.bytes_of_one_use(), 1 << 20, kMostBytes);
  std::map<size_t, double> own_turns;
  for (size_t i = 0; i < sources.size(); ++i) {
    if (sources[i].part == nullptr) continue;
    for (const auto [site, fibres] : sources[i].nomination->outline.fibres_by_site())
      own_turns[i] += kBytesOfFibre * static_cast<double>(fibres) / static_cast<double>(bytes);
  }
  Schedule schedule{1, std::vector<Schedule::Span>(sources.size())};
  const auto raise = [](uint64_t& turns, double least) {
    turns = std::max(turns, static_cast<uint64_t>(std::ceil(least)));
  };
  for (const auto& of_member : team.gather(own_turns)) {
    double all = 0;
    for (const auto [source, turns] : of_member) {
      raise(schedule.by_source.at(source).turns, turns);
      all += turns;
    }
    raise(schedule.turns, all);
  }
  for (uint64_t next = 0; Schedule::Span & it : schedule.by_source)
    it.first = std::exchange(next, (next + it.turns) % schedule.turns);
  return team.agree(schedule);
}

// Each message is a list of items, each after the number of its source.
void for_each_item(std::vector<Bytes> messages, size_t sources, auto read) {
  for (Bytes& it : messages) {
    const Bytes message = std::move(it);
    for (wire::Reader reader(message); !reader.rest().empty();) {
      const uint64_t source = reader.varint();
      if (source >= sources) throw Error(Code::kCorrupt, "a worker has dealt out no known source");
      read(source, reader);
    }
  }
}

// Those of other ports add up.
struct Notable {
  Outline outline;

  void add(const Notable& other) {
    outline.add(other.outline);
    outline = outline.notable();
  }
};

}  // namespace

std::vector<std::vector<Aim>> wide_aims(Team& team, const FibreReader& reader,
                                        std::span<const Dealt> sources,
                                        std::span<const FibresBySite> fibres) {
  const Schedule schedule = schedule_of(team, sources, reader.terms);
  std::vector<std::vector<Aim>> wide(sources.size());
  for (uint64_t turn = 0; turn < schedule.turns; ++turn) {
    std::vector<std::vector<wire::Writer>> by_slot(thread_count());
    for (size_t i = 0; i < sources.size(); ++i) {
      const Schedule::Span span = schedule.by_source.at(i);
      const uint64_t own_turn = (turn + schedule.turns - span.first) % schedule.turns;
      const Part* const part = sources[i].part;
      if (part == nullptr || own_turn >= span.turns) continue;
      const auto block_of = [&](Key host) { return hash(network_of(host), part->source.low); };
      const auto send = [&](int slot, const Bundle& bundle) {
        by_slot[slot].resize(team.size());
        for (const Sighting& it : sightings_of(bundle, bundle.hosts(), reader.terms)) {
          wire::Writer& writer = by_slot[slot][block_of(it.host) / span.turns % team.size()];
          writer.varint(i);
          writer.put(it);
        }
      };
      if (span.turns == 1) {
        reader.read_source(part->tiles, part->index, send);
        continue;
      }
      const tensor::Labels& hosts = reader.labels[flows::kDst];
      tensor::LabelSet wanted(hosts.size());
      for (tensor::Index host = 0; host < hosts.size(); ++host) {
        if (block_of(hosts[host]) % span.turns == own_turn) wanted.insert(host);
      }
      reader.read_destinations(wanted, nullptr, part->source, send);
    }
    std::vector<Bytes> outgoing(team.size());
    for (std::vector<wire::Writer>& writers : by_slot) {
      for (size_t seat = 0; seat < writers.size(); ++seat) outgoing[seat] += writers[seat].take();
    }
    std::vector<std::vector<Sighting>> dealt(sources.size());
    for_each_item(team.exchange(std::move(outgoing)), sources.size(),
                  [&](size_t i, wire::Reader& item) { dealt[i].push_back(item.get<Sighting>()); });
    for (size_t i = 0; i < sources.size(); ++i) {
      if (dealt[i].empty()) continue;
      std::ranges::copy(wide_among(sources[i].source, dealt[i], fibres[i]),
                        std::back_inserter(wide[i]));
    }
  }
  for (std::vector<Aim>& it : wide) std::ranges::sort(it);
  return wide;
}

DealtPorts deal_ports(Team& team, std::span<const Dealt> sources) {
  std::vector<wire::Writer> writers(team.size());
  for (size_t i = 0; i < sources.size(); ++i) {
    if (sources[i].part == nullptr) continue;
    const auto begin_item = [&](uint64_t port, bool is_address) -> wire::Writer& {
      wire::Writer& writer = writers[hash(sources[i].source, port) % team.size()];
      writer.varint(i);
      writer.put(is_address);
      return writer;
    };
    const Nomination& own = *sources[i].nomination;
    own.outline.write_ports([&](uint64_t port) -> auto& { return begin_item(port, false); });
    for (const Track& it : own.addresses.all) begin_item(it.port.low, true).put(it);
  }
  std::vector<Bytes> outgoing(team.size());
  std::ranges::transform(writers, outgoing.begin(), &wire::Writer::take);
  DealtPorts dealt;
  ByHost<Notable> mine;
  const auto add = [&](size_t i, wire::Reader& item) {
    const Key source = sources[i].source;
    item.get<bool>() ? dealt.addresses.values[source].all.push_back(item.get<Track>())
                     : mine.values[source].outline.add_port(item);
  };
  for_each_item(team.exchange(std::move(outgoing)), sources.size(), add);
  for (Notable& it : std::views::values(mine.values)) it.outline = it.outline.notable();
  for (auto& [source, it] : sum(team, mine).values) dealt.notable[source] = std::move(it.outline);
  return dealt;
}

}  // namespace tidecp::findings
