#include "findings/survey/census.h"

#include <deque>
#include <ranges>

#include "base/parallel.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kSrc;

// What one thread finds in one tile.
struct Census::Finds {
  size_t room_for_clues;  // In bytes.
  ScanSurvey::Finds scans;
  std::map<Key, Clues> clues;
  std::vector<Key> unkept;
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
  std::map<Key, std::map<Endpoint, double>> changed;  // With the flows that each fibre has gained.
  const tensor::Entries entries = changes.entries();
  for (size_t i = 0; i < entries.size(); ++i) {
    if (flows::is_unsure(entries.keys[flows::kPort][i])) continue;
    const auto it = tracks_.values.find(entries.keys[kSrc][i]);
    if (it != tracks_.values.end() && it->second.size != Tracks::Size::kSmall)
      changed[it->first][{entries.keys[kDst][i], entries.keys[flows::kPort][i]}] +=
          entries.counts[i];
  }
  std::set<Key> amended;
  for (const auto& [source, gains] : changed) {
    const auto endpoints = std::views::keys(gains);
    const std::vector fibres(endpoints.begin(), endpoints.end());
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
      Track track = track_of(it, reader.labels, busy_);
      if (reader.terms.known_good.covers(source, track.destination, track.port)) return;
      // A fibre votes once, as it begins. Sums of fractions depend a little on their order.
      const auto gain = gains.find({track.destination, track.port});
      if (gain != gains.end() && track.flows() <= gain->second * (1 + 1e-12))
        renewed[slot].votes.add(track.destination, track.port);
      renewed[slot].all.push_back(std::move(track));
    });
    for (CallerCounter::Intake& it : by_slot) it.finish();
    Tracks& tracks = tracks_.values.at(source);
    std::erase_if(tracks.all, [&](const Track& it) {
      return std::ranges::binary_search(hosts, it.destination);
    });
    std::map<Key, uint64_t> ports;
    for (const Tracks& some : renewed) {
      for (const Track& it : some.all) ++ports[it.destination];
    }
    for (Tracks& some : renewed) {
      some.size = Tracks::Size::kLarge;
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
    std::erase_if(unkept_, [&](Key it) { return sources.contains(it); });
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
    std::ranges::copy(finds.unkept, std::back_inserter(unkept_));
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
      } else if (Clues own = finder.take_clues(key); own.empty()) {
        return;
      } else if (own.bytes() > finds.room_for_clues) {
        finds.unkept.push_back(key);
      } else {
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

void Census::for_each_clue(const FibreReader& reader,
                           absl::FunctionRef<void(Key, const Clues&)> visit) const {
  for (const auto* some : {&joined_clues_, &clues_}) {
    for (const auto& [source, clues] : *some) visit(source, clues);
  }
  if (unkept_.empty()) return;
  const tensor::LabelSet selected = reader.set_of(kSrc, unkept_);
  ClueFinder finder(reader.labels, busy_, reader.terms);
  std::optional<Key> source;
  const auto finish = [&] {
    if (source) visit(*source, finder.take_clues(*source));
  };
  for (size_t tile = 0; tile < reader.store.tiles().size(); ++tile) {
    reader.for_each_piece(tile, [&](const tensor::Tile& piece) {
      reader.read(piece, {kSrc, &selected}, [&](const Fibre& fibre) {
        if (reader.labels[kSrc][fibre.src] != source) finish();
        source = reader.labels[kSrc][fibre.src];
        finder.add(fibre);
      });
    });
  }
  finish();
}

Scans Census::distributed_scans(Team& team, const FibreReader& reader) {
  joined_clues_.clear();
  for (const auto& [source, tracks] : sum(team, tracks_).values)
    joined_clues_[source] = clues_of(source, tracks, reader.terms);
  std::map<Subject, CrewSize> crews;
  for_each_clue(reader, [&](Key /*source*/, const Clues& it) {
    for (const auto& [target, share] : it.shares) crews[target].add({1, share.fibres});
    for (const auto& [target, lead] : it.leads) crews[target].add({1, lead.most});
  });
  Scans scans;
  const std::vector<Subject> targets = choose_targets(team, crews, scans.crowded_out);
  if (targets.empty()) return scans;

  std::vector<const Shares*> shares;
  std::deque<Shares> read_again;
  std::map<Key, Leads> own_leads;
  std::map<Key, Leads> joined_leads;
  for_each_clue(reader, [&](Key source, const Clues& it) {
    const bool is_joined = joined_clues_.contains(source);
    if (Leads leads = leads_for(targets, it.leads); !leads.empty())
      (is_joined ? joined_leads : own_leads)[source] = std::move(leads);
    if (is_joined || clues_.contains(source)) return shares.push_back(&it.shares);
    for (const auto& share : it.shares) {
      if (std::ranges::binary_search(targets, share.first))
        shares.push_back(&read_again.emplace_back(Shares{share}));
    }
  });
  const auto judge = [&](const std::map<Key, Leads>& leads, const Probings& probings) {
    for (const auto& [source, it] : probings.values)
      shares.push_back(&read_again.emplace_back(shares_among(source, leads.at(source), it)));
  };
  judge(own_leads, follow(own_leads, reader, busy_));
  joined_leads = team.agree(joined_leads);
  if (!joined_leads.empty()) judge(joined_leads, sum(team, follow(joined_leads, reader, busy_)));
  scans.found = findings::distributed_scans(team, targets, shares);
  return scans;
}

ByHost<Tracks> Census::moving(const FibreReader& reader, size_t most) const {
  ByHost<Tracks> candidates;
  for_each_clue(reader, [&](Key source, const Clues& it) {
    if (it.moving.empty() || it.moving.size() > most) return;
    most -= it.moving.size();
    candidates.values[source] = {it.moving};
  });
  return candidates;
}

}  // namespace tidecp::findings
