#include "findings/census.h"

#include "base/parallel.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kSrc;

// What one thread finds in one tile.
struct Census::Finds {
  size_t room_for_clues;  // In bytes.
  ScanSurvey::Finds scans;
  std::map<Key, Clues> clues;
  ByHost<Tracks> tracks;
};

bool Census::leads_to(const Basis& now, const tensor::Cells& changes) const {
  const auto agree = [](const tensor::Labels& a, const tensor::Labels& b) {
    return a.agrees_with(b);
  };
  return basis_ && basis_->tiles == now.tiles &&
         std::ranges::equal(basis_->labels, now.labels, agree) &&
         basis_->terms.known_good == now.terms.known_good &&
         basis_->terms.retained_bins == now.terms.retained_bins &&
         basis_->digest + changes.digest() == now.digest && scans_.own_scans().crowded_out.empty();
}

// A scattered scan ends once others make its hosts busy.
std::vector<Key> Census::sources_to_recount(const tensor::Cells& changes) const {
  std::vector<Key> sources = keys_named(changes, kSrc);
  const Networks called = Networks::of({}, keys_named(changes, kDst));
  for (const Packed& scan : scans_.own_scans().found) {
    if (scan.kind == Kind::kHostScan && scan.names_any(called))
      sources.push_back(scan.subject().host);
  }
  return sources;
}

// Returns those that then need no recount.
std::set<Key> Census::amend_large_sources(const FibreReader& reader, const tensor::Cells& changes) {
  std::map<Key, std::vector<Endpoint>> changed;
  const tensor::Entries entries = changes.entries();
  for (size_t i = 0; i < entries.size(); ++i) {
    if (flows::is_unsure(entries.keys[flows::kPort][i])) continue;
    const auto it = tracks_.values.find(entries.keys[kSrc][i]);
    if (it != tracks_.values.end() && it->second.size != Tracks::Size::kSmall)
      changed[it->first].push_back({entries.keys[kDst][i], entries.keys[flows::kPort][i]});
  }
  std::set<Key> amended;
  for (auto& [source, fibres] : changed) {
    make_distinct(fibres);
    if (!scans_.amend({reader, busy_}, source, fibres)) continue;
    amended.insert(source);
    std::vector<Key> hosts;
    std::ranges::transform(fibres, std::back_inserter(hosts), &Endpoint::host);
    make_distinct(hosts);
    callers_.forget(source, hosts);
    std::vector by_slot(thread_count(), CallerCounter::Intake(callers_, reader, true));
    std::vector<Tracks> renewed(thread_count());
    reader.read_destinations(hosts, source, [&](int slot, const Fibre& it) {
      by_slot[slot].add(it);
      renewed[slot].all.push_back(track_of(it, reader.labels, busy_));
    });
    for (CallerCounter::Intake& it : by_slot) it.finish();
    Tracks& tracks = tracks_.values.at(source);
    for (std::vector<Track>* kept : {&tracks.all, &tracks.minor.tracks}) {
      std::erase_if(*kept, [&](const Track& it) {
        return std::ranges::binary_search(hosts, it.destination);
      });
    }
    std::map<Key, uint64_t> ports;
    for (const Tracks& some : renewed) {
      for (const Track& it : some.all) ++ports[it.destination];
    }
    for (Tracks& some : renewed) {
      some.size = Tracks::Size::kLarge;
      some.minor = {some.all};
      std::erase_if(some.all, [&](const Track& it) {
        return ports[it.destination] > kPolicy.most_fibres_of_address;
      });
      tracks.add(some);
    }
  }
  return amended;
}

bool Census::update(const FibreReader& reader, const tensor::Cells* changes) {
  Basis now{{}, reader.labels, reader.terms, reader.store.digest()};
  for (const tensor::Tile& tile : reader.store.tiles()) now.tiles.push_back(tile.range);
  const bool is_recount = changes != nullptr && leads_to(now, *changes);
  std::optional<BusyHosts> adopted = std::exchange(adopted_, {});
  const std::atomic<bool>* const stop = stop_;
  if (!is_recount) *this = {};
  stop_ = stop;
  if (adopted) busy_ = *std::move(adopted);
  basis_ = std::move(now);
  crowds_.update(reader.labels[kDst]);
  busy_.update(reader.store, is_recount ? *changes : tensor::Cells(), reader.terms);
  callers_.prepare(reader);
  if (!is_recount) {
    count(reader, nullptr);
  } else if (!changes->empty()) {
    const std::set<Key> amended = amend_large_sources(reader, *changes);
    std::vector<Key> keys = sources_to_recount(*changes);
    std::erase_if(keys, [&](Key it) { return amended.contains(it); });
    const Networks sources = Networks::of({}, keys);
    scans_.forget(sources);
    callers_.forget(sources);
    for (const Key source : keys) {
      clues_.erase(source);
      tracks_.values.erase(source);
    }
    const tensor::LabelSet selected = reader.set_of(kSrc, keys);
    count(reader, &selected);
  }
  if (stop_ != nullptr && *stop_) basis_.reset();
  return is_recount;
}

void Census::count(const FibreReader& reader, const tensor::LabelSet* sources) {
  const size_t tiles = reader.store.tiles().size();
  std::vector by_tile(tiles, Finds{reader.terms.bytes_of_one_use() / std::max<size_t>(tiles, 1)});
  std::vector by_slot(thread_count(), CallerCounter::Intake(callers_, reader, sources != nullptr));
  parallel_for(tiles, [&](size_t i, int slot) {
    if (stop_ == nullptr || !*stop_) count(reader, i, sources, by_tile[i], by_slot[slot]);
  });
  for (CallerCounter::Intake& it : by_slot) it.finish();
  for (Finds& finds : by_tile) {
    scans_.add(std::move(finds.scans));
    clues_.merge(finds.clues);
    tracks_.add(finds.tracks);
  }
}

void Census::count(const FibreReader& reader, size_t tile, const tensor::LabelSet* sources,
                   Finds& finds, CallerCounter::Intake& callers) {
  const SourceCounter counter(reader, busy_);
  Screen screen(reader.labels, reader.store.tiles()[tile].nonzeros(), crowds_);
  ClueFinder finder(reader.labels, busy_, reader.terms);
  reader.for_each_piece(tile, [&](const tensor::Tile& piece) {
    std::optional<tensor::Index> source;
    const auto finish = [&] {
      if (!source) return;
      finds.scans.add(counter, tile, piece.range, *source, screen.finish());
      const Key key = reader.labels[kSrc][*source];
      if (const double share = share_of(key, piece.range); share < 1) {
        finds.tracks.values[key].add(finder.take_tracks(share));
      } else if (Clues own = finder.take_clues(key);
                 !own.empty() && own.bytes() <= finds.room_for_clues) {
        finds.room_for_clues -= own.bytes();
        finds.clues[key] = std::move(own);
      }
    };
    reader.read(piece, {kSrc, sources}, [&](const Fibre& fibre) {
      if (fibre.src != source) finish();
      source = fibre.src;
      screen.add(fibre);
      finder.add(fibre);
      callers.add(fibre);
    });
    finish();
  });
}

Scans Census::scans(Team& team, const FibreReader& reader) {
  return scans_.finish(team, {reader, busy_}).scans;
}

void Census::for_each_clue(absl::FunctionRef<void(Key, const Clues&)> visit) const {
  for (const auto* some : {&joined_clues_, &clues_}) {
    for (const auto& [source, clues] : *some) visit(source, clues);
  }
}

Scans Census::distributed_scans(Team& team, const Terms& terms) {
  joined_clues_.clear();
  for (const auto& [source, tracks] : sum(team, tracks_).values)
    joined_clues_[source] = clues_of(source, tracks, terms);
  std::vector<const Shares*> shares;
  for_each_clue([&](Key /*source*/, const Clues& it) { shares.push_back(&it.shares); });
  return findings::distributed_scans(team, shares);
}

ByHost<Tracks> Census::moving(size_t most) const {
  ByHost<Tracks> candidates;
  for_each_clue([&](Key source, const Clues& it) {
    if (it.moving.empty() || it.moving.size() > most) return;
    most -= it.moving.size();
    candidates.values[source] = {it.moving};
  });
  return candidates;
}

}  // namespace tidecp::findings
