#include "findings/survey/census.h"

#include "base/parallel.h"
#include "findings/runs.h"
#include "findings/survey/screen.h"
#include "flows/unsure.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kSrc;

// One thread's part in the pass. It borrows its arguments.
class alignas(64) Census::Pass {
 public:
  Pass(Census& census, const FibreReader& reader, bool is_recount)
      : callers(census.callers_, reader, is_recount),
        census_(census),
        reader_(reader),
        screen_(reader, census.busy_.has_sited_hosts()) {}

  void read_narrow(size_t tile, const tensor::LabelSet* sources, std::span<const Position> wide) {
    const auto take = [&](Screened& it) {
      if (it.may_scan) suspects.push_back({it.source, it.index, {tile}, 1, it.cells});
      if (!it.leads.empty()) candidates[it.source].leads = std::move(it.leads);
    };
    reader_.read_narrow(tile, sources, wide, census_.callers_.table(), [&](const Bundle& bundle) {
      bool has_leads = false;
      screen_.add(bundle, callers.add(bundle), [&](Screened& it) {
        has_leads = it.source == bundle.source && !it.leads.empty();
        take(it);
      });
      if (bundle.source != source_) finish_addresses();
      source_ = bundle.source;
      add_addresses(bundle, census_.busy_, reader_.terms, addresses_);
      if (has_leads) follow_leads(bundle);
    });
    screen_.finish(take);
    finish_addresses();
  }

  CallerCounter::Intake callers;
  std::vector<Part> suspects;  // Of scans.
  std::map<Key, Candidate> candidates;

 private:
  // The bundle is all that its source has.
  void follow_leads(const Bundle& bundle) {
    Candidate& candidate = candidates.at(source_);
    Probings probings;
    follow(candidate.leads, bundle, reader_.terms, probings);
    Clues clues{moving_candidates(source_, addresses_.all, reader_.terms.bin_seconds),
                shares_among(source_, candidate.leads, probings)};
    addresses_.all.clear();
    if (clues.bytes() == 0) {
      candidates.erase(source_);
    } else if (census_.take_room(clues, reader_.terms)) {
      candidate = {.clues = std::move(clues)};
    } else {
      candidate.leads.clear();
    }
  }

  // Any other source with leads gets its clues when it is read again.
  void finish_addresses() {
    if (addresses_.all.size() >= 2) {
      Clues clues{moving_candidates(source_, addresses_.all, reader_.terms.bin_seconds)};
      if (!clues.moving.empty()) {
        Candidate& candidate = candidates[source_];
        if (candidate.leads.empty() && census_.take_room(clues, reader_.terms))
          candidate.clues = std::move(clues);
      }
    }
    addresses_.all.clear();
  }

  Census& census_;
  const FibreReader& reader_;
  Screen screen_;
  Key source_;           // Of the last bundle,
  Addresses addresses_;  // and its addresses.
};

size_t Census::Clues::bytes() const {
  size_t bytes = 0;
  for (const Track& it : moving) bytes += sizeof it + it.beats.size() * sizeof(Beat);
  for (const auto& [target, it] : shares) {
    bytes += 3 * sizeof it + it.tries.values.size() * 3 * sizeof(Tries);
    for (const auto& bin : it.bins) bytes += sizeof bin + bin.second.packed.size();
  }
  return bytes;
}

// Any thread may call it.
bool Census::take_room(const Clues& clues, const Terms& terms) {
  const std::atomic_ref kept(clue_bytes_);
  if (clues.bytes() > 0 && kept + clues.bytes() > terms.bytes_of_one_use()) return false;
  kept += clues.bytes();
  return true;
}

bool Census::leads_to(const Basis& now, const tensor::Cells& changes) const {
  const auto agree = [](const tensor::Labels& a, const tensor::Labels& b) {
    return a.agrees_with(b);
  };
  return basis_ && basis_->tiles == now.tiles &&
         std::ranges::equal(basis_->labels, now.labels, agree) &&
         basis_->terms.known_good == now.terms.known_good &&
         basis_->terms.networks == now.terms.networks &&
         basis_->terms.retained_bins == now.terms.retained_bins &&
         basis_->terms.oldest_bin == now.terms.oldest_bin &&
         basis_->digest + changes.digest() == now.digest && scans_.own_scans().crowded_out.empty();
}

// Returns those that then need no recount.
std::set<Key> Census::amend_large_sources(const FibreReader& reader, const tensor::Cells& changes) {
  std::map<Key, std::map<Endpoint, double>> changed;  // With the flows that each fibre has gained.
  const tensor::Entries entries = changes.entries();
  for (size_t i = 0; i < entries.size(); ++i) {
    const Key source = entries.keys[kSrc][i];
    const Key port = entries.keys[flows::kPort][i];
    if (!flows::is_unsure(port) && scans_.is_large(source, reader.terms))
      changed[source][{entries.keys[kDst][i], port}] += entries.counts[i];
  }
  std::set<Key> amended;
  for (const auto& [source, gains] : changed) {
    std::vector by_slot(thread_count(), CallerCounter::Intake(callers_, reader, true));
    const auto recount = [&](int slot, const Bundle& it) { by_slot[slot].add(it); };
    std::vector<Key> hosts;
    std::ranges::transform(std::views::keys(gains), std::back_inserter(hosts), &Endpoint::host);
    callers_.forget(source, hosts);
    if (scans_.amend({reader, busy_}, source, gains, recount)) amended.insert(source);
    for (CallerCounter::Intake& it : by_slot) it.finish();
  }
  return amended;
}

bool Census::update(const FibreReader& reader, const tensor::Cells* changes) {
  Basis now{{}, reader.labels, reader.terms, reader.store.digest()};
  for (const tensor::Tile& tile : reader.store.tiles()) now.tiles.push_back(tile.range);
  const bool is_recount = changes != nullptr && leads_to(now, *changes);
  std::optional<BusyHosts> adopted = std::exchange(adopted_, {});
  if (!is_recount) stop_ = std::exchange(*this, {}).stop_;
  const bool lacks_changes = is_recount && !adopted;
  if (adopted) busy_ = *std::move(adopted);
  busy_.update(reader.store, lacks_changes ? *changes : tensor::Cells(), reader.terms);
  basis_ = std::move(now);
  callers_.prepare(reader);
  if (!is_recount) {
    count(reader, nullptr);
  } else if (!changes->empty()) {
    const std::set<Key> amended = amend_large_sources(reader, *changes);
    std::vector<Key> keys = keys_named(*changes, kSrc);
    std::erase_if(keys, [&](Key it) { return amended.contains(it); });
    const Networks sources = Networks::of({}, keys);
    scans_.forget(sources);
    callers_.forget(sources);
    for (const Key source : keys) {
      if (const auto known = candidates_.extract(source); known && known.mapped().clues)
        clue_bytes_ -= known.mapped().clues->bytes();
    }
    const tensor::LabelSet selected = reader.set_of(kSrc, keys);
    count(reader, &selected);
  }
  if (is_stopped()) basis_.reset();
  return is_recount;
}

void Census::count(const FibreReader& reader, const tensor::LabelSet* sources) {
  std::deque<Pass> by_slot;
  while (by_slot.size() < thread_count()) by_slot.emplace_back(*this, reader, sources != nullptr);
  const std::vector<Position> wide = reader.wide_slices();
  parallel_for(reader.store.tiles().size(), [&](size_t tile, int slot) {
    if (!is_stopped()) by_slot[slot].read_narrow(tile, sources, wide);
  });
  const tensor::Labels& all = reader.labels[kSrc];
  for (tensor::Index source = 0; source < all.size() && !wide.empty(); ++source) {
    if (sources != nullptr && !sources->contains(source)) continue;
    if (!std::ranges::binary_search(wide, slice_of(all[source]).first) || is_stopped()) continue;
    scans_.add_shared({reader, busy_}, Part::of(reader, source),
                      [&](int slot, const Bundle& it) { by_slot[slot].callers.add(it); });
  }
  if (is_stopped()) return;

  std::vector<Part> suspects;
  std::vector<Key> unread;
  for (; !by_slot.empty(); by_slot.pop_back()) {
    Pass& pass = by_slot.back();
    pass.callers.finish();
    std::ranges::move(pass.suspects, std::back_inserter(suspects));
    for (const auto& [source, it] : pass.candidates) {
      if (!it.clues) unread.push_back(source);
    }
    candidates_.merge(pass.candidates);
  }
  std::ranges::sort(suspects, {}, &Part::source);
  scans_.add_own({reader, busy_}, suspects);

  keep_clues(reader, unread);
}

void Census::keep_clues(const FibreReader& reader, std::span<const Key> sources) {
  if (sources.empty()) return;
  const tensor::LabelSet selected = reader.set_of(kSrc, sources);
  parallel_for(reader.store.tiles().size(), [&](size_t tile, int /*slot*/) {
    read_clues(reader, tile, selected, [&](Key source, Clues clues) {
      if (take_room(clues, reader.terms)) candidates_.at(source) = {.clues = std::move(clues)};
    });
  });
  std::erase_if(candidates_,
                [](const auto& it) { return it.second.clues && it.second.clues->bytes() == 0; });
}

void Census::read_clues(const FibreReader& reader, size_t tile, const tensor::LabelSet& sources,
                        ClueVisitor visitor) const {
  const Terms& terms = reader.terms;
  std::optional<Key> source;
  Addresses addresses;
  Probings probings;
  Leads leads;
  Screen screen(reader, busy_.has_sited_hosts());
  const auto finish = [&] {
    if (!source) return;
    visitor(*source,
            {moving_candidates(*source, std::exchange(addresses, {}).all, terms.bin_seconds),
             shares_among(*source, leads, std::exchange(probings, {}))});
  };
  reader.read_narrow(tile, &sources, {}, nullptr, [&](const Bundle& bundle) {
    if (bundle.source != source) {
      finish();
      leads = candidates_.at(bundle.source).leads;
      if (bundle.is_whole && leads.empty()) {
        screen.add(bundle, neighbourhoods_of(bundle),
                   [&](Screened& it) { leads = std::move(it.leads); });
      }
    }
    source = bundle.source;
    add_addresses(bundle, busy_, terms, addresses);
    follow(leads, bundle, terms, probings);
  });
  finish();
}

void Census::for_each_clue(const FibreReader& reader,
                           absl::FunctionRef<void(Key, const Clues&)> visitor) const {
  std::vector<Key> unkept;
  for (const auto& [source, it] : candidates_)
    it.clues ? visitor(source, *it.clues) : unkept.push_back(source);
  if (unkept.empty()) return;
  const tensor::LabelSet selected = reader.set_of(kSrc, unkept);
  for (size_t tile = 0; tile < reader.store.tiles().size(); ++tile)
    read_clues(reader, tile, selected, visitor);
}

// `shared` are the root's leads of the shared sources.
Scans Census::distributed_scans(Team& team, const FibreReader& reader,
                                const std::map<Key, Leads>& shared) const {
  std::map<Subject, CrewSize> crews;
  for_each_clue(reader, [&](Key /*source*/, const Clues& it) {
    for (const auto& [target, share] : it.shares) crews[target].add({1, share.fibres});
  });
  for (const Leads& leads : std::views::values(shared)) {
    for (const auto& [target, lead] : leads) crews[target].add({1, lead.most});
  }
  Scans scans;
  const std::vector<Subject> targets = choose_targets(team, crews, scans.crowded_out);
  if (targets.empty()) return scans;

  std::map<Key, Leads> needed;
  for (const auto& [source, leads] : shared) {
    if (Leads some = leads_for(targets, leads); !some.empty()) needed[source] = std::move(some);
  }
  needed = team.agree(needed);
  const auto followed = needed.empty() ? ByHost<Probings>() : sum(team, follow(needed, reader));
  scans.found = findings::distributed_scans(team, targets, [&](ShareVisitor visitor) {
    for_each_clue(reader, [&](Key /*source*/, const Clues& it) { visitor(it.shares); });
    for (const auto& [source, it] : followed.values)
      visitor(shares_among(source, needed.at(source), it));
  });
  return scans;
}

Census::Found Census::judge(Team& team, const FibreReader& reader) {
  ScanSurvey::Result counted = scans_.finish(team, {reader, busy_});
  Found found{std::move(counted.scans)};
  std::map<Key, Leads> leads;
  for (const auto& [source, it] : counted.shared.values) leads[source] = it.outline.leads();
  for (const auto& [source, it] : counted.addresses.values) {
    if (auto own = moving_candidates(source, it.all, reader.terms.bin_seconds); !own.empty())
      found.moving.values[source] = {std::move(own)};
  }
  found.scans.add(distributed_scans(team, reader, leads));
  for_each_clue(reader, [&](Key source, const Clues& it) {
    if (!it.moving.empty()) found.moving.values[source] = {it.moving};
  });
  return found;
}

}  // namespace tidecp::findings
