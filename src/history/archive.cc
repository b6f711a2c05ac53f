#include "history/archive.h"

#include <spdlog/spdlog.h>

#include "base/ranges.h"
#include "intake/stripe_format.h"

namespace tidecp::history {
namespace {

using ledger::HistoryView;

constexpr size_t kCompactionRatio = 10;
constexpr uint64_t kTilesPerStore = 16;  // A file's writer holds a whole tile unpacked.

auto opener(objects::Store& objects) { return std::bind_front(&objects::Store::open, &objects); }

// Nothing if no time passes both.
std::optional<sealed::Filter> narrowed(sealed::Filter filter, tensor::Times times) {
  const flows::KeyRanges all{{times.first, times.last}};
  filter.keys[flows::kHour] = filter.keys[flows::kHour].value_or(all).within(all);
  if (filter.keys[flows::kHour]->all().empty()) return std::nullopt;
  return filter;
}

bool search_file(const sealed::Reader& file, const sealed::Filter& filter, Visitor visitor) {
  bool goes_on = true;
  sealed::search(file, filter,
                 [&](const tensor::Entries& cells) { return goes_on = visitor(cells); });
  return goes_on && visitor(tensor::Entries(file.summary().modes));
}

std::vector<Range> joined_ranges(const tensor::CellStore& store) {
  std::vector<Range> ranges;
  for (const tensor::Tile& tile : store.tiles()) {
    if (ranges.empty() || ranges.back().last + 1 != tile.range.first) ranges.push_back(tile.range);
    ranges.back().last = tile.range.last;
  }
  return ranges;
}

}  // namespace

struct Archive::Held {
  HistoryView view;
  std::vector<std::shared_ptr<File>> packs;  // An open object is not freed.
};

Archive::Archive(net::Rpc& rpc, ledger::Ledger& ledger, fragments::Store& log,
                 objects::Store& objects, Policy policy)
    : env_(rpc.env()),
      self_(rpc.self()),
      ledger_(ledger),
      log_(log),
      objects_(objects),
      policy_(policy) {}

void Archive::start() {
  env_.spawn([this]() LOCKED {
    for (;; env_.sleep(1s)) {
      contents_.drop_unused_since(env_.now() - policy_.cache_life);
      files_.drop_unused_since(env_.now() - policy_.cache_life);
      if (!ledger_.consensus().caught_up()) continue;
      log_.keep_free(ledger_.state().history.filing_bytes_per_node(ledger_.state()));
      try {
        report_holds();
        free_folded();
      } catch (const Error& error) {
        spdlog::debug("could not hold or free the history's late rows: {}", error.what());
      }
    }
  });
}

std::shared_ptr<const HistoryView> Archive::hold(const ledger::Published& version) {
  std::optional<HistoryView> view = ledger_.state().history.view_of(version);
  if (!view) throw Error(Code::kGone, "the history has changed since version {}", version.version);
  const auto held = std::make_shared<Held>(Held{*std::move(view)});
  for (const ledger::Pack& pack : held->view.packs)
    held->packs.push_back(objects_.open(pack.extent));
  if (!held->view.late.empty()) {
    holds_.push_back({held, ledger_.consensus().applied_index(), env_.now()});
  }
  return {held, &held->view};
}

// Most views go long before a stripe of theirs could, and so cost no record.
void Archive::report_holds() {
  std::erase_if(holds_, [](const Hold& hold) { return hold.view.expired(); });
  std::optional<uint64_t> wanted;
  if (!holds_.empty() && env_.now() > holds_.front().since + policy_.folded_life / 4) {
    wanted = holds_.front().as_of;
  }
  const auto& recorded = ledger_.state().history.holds;
  if (recorded.contains(self_) ? wanted == recorded.at(self_) : !wanted) return;
  ledger_.propose(ledger::HoldFolded{self_, wanted});
}

void Archive::free_folded() {
  const ledger::State& state = ledger_.state();
  const auto& folded = state.history.folded;
  if (folded.empty()) return;
  const Time now = env_.now();
  last_folded_.emplace_back(now, folded.back().index);
  uint64_t through = 0;
  for (; last_folded_.front().first + policy_.folded_life < now; last_folded_.pop_front()) {
    through = last_folded_.front().second;
  }
  if (ledger_.consensus().leader() == self_ &&
      folded.front().index <= std::min(through, state.history.unheld_through(state))) {
    ledger_.propose(ledger::FreeFolded{through});
  }
}

void Archive::search(const HistoryView& view, const sealed::Filter& filter, Visitor visitor) {
  visit_sums(std::bind_front(&Archive::scan, this), view, filter, policy_.most_summed_cells,
             visitor);
}

bool Archive::scan(const HistoryView& view, const sealed::Filter& filter, Visitor visitor) {
  for (const ledger::Pack& pack : view.packs) {
    const std::optional<sealed::Filter> its = narrowed(filter, pack.times);
    if (!its) continue;
    const std::shared_ptr<const Contents> listed = contents(pack);
    for (const Contents::Entry& entry : files_for(opener(objects_), pack, *listed, *its)) {
      const auto file = files_.get({pack.extent.object, entry.offset}, [&] {
        auto opened = open_file(opener(objects_), pack, entry);
        return std::pair(opened, opened->bytes());
      });
      if (!search_file(*file, *its, visitor)) return false;
    }
  }
  return std::ranges::all_of(view.late, [&](const ledger::LateStripe& late) {
    const std::optional<sealed::Filter> its = narrowed(filter, late.times);
    return !its || search_file(*file_of(late), *its, visitor);
  });
}

bool Archive::add_to(tensor::CellStore& store, const HistoryView& view,
                     absl::FunctionRef<bool()> goes_on, tensor::Stamp stamp) {
  tensor::Entries waiting(store.modes());
  const auto flush = [&] {
    if (waiting.empty()) return true;
    const size_t pieces =
        store.apply(std::exchange(waiting, tensor::Entries(store.modes())), stamp).pieces();
    store.compact(kCompactionRatio * pieces);
    return goes_on();
  };
  const auto add = [&](const tensor::Entries& entries) {
    waiting.append(entries);
    return waiting.size() < policy_.entries_per_addition || flush();
  };
  const std::vector<Range> ranges = joined_ranges(store);
  const auto add_packs = [&](Range range) { return scan({.packs = view.packs}, {range}, add); };
  const auto part_at = [&](Position at) { return contains(ranges, at) ? 0U : 1U; };
  const auto add_stripe = [&](const ledger::LateStripe& late) {
    return read_rows(late, [&](const tensor::Entries& rows) {
      return add(rows.scatter(1, store.atom(), part_at).front());
    });
  };
  return std::ranges::all_of(ranges, add_packs) && std::ranges::all_of(view.late, add_stripe) &&
         flush();
}

bool Archive::read_rows(const ledger::LateStripe& late, Visitor visitor) {
  const Bytes bytes = locked(env_, [&]() LOCKED { return log_.read(late.stripe.receipt, 0); });
  return std::ranges::all_of(intake::unpack_stripe(bytes, late.stripe), [&](BytesView batch) {
    auto rows = wire::decode<tensor::Entries>(batch);
    rows.keep_times(late.times.first, late.times.last);
    return rows.empty() || visitor(rows);
  });
}

// The file has all of the stripe's rows before the window, so that it serves any view.
std::shared_ptr<const sealed::Reader> Archive::file_of(const ledger::LateStripe& late) {
  const auto span = locked(env_, [&]() LOCKED { return ledger_.state().history.span; });
  const uint64_t end = std::max(late.times.last.low + 1, span ? span->end : 0);
  return files_.get({late.stripe.receipt.id, end}, [&] {
    tensor::CellStore store = empty_store();
    add_to(store, {.late = {{.times = {.last = {0, end - 1}}, .stripe = late.stripe}}},
           [] { return true; });
    const std::shared_ptr<File> file = objects::file_of({});
    const sealed::Identity identity = sealed::write_file(*file, store, {}, policy_.files);
    const auto reader = std::make_shared<const sealed::Reader>(file, identity);
    return std::pair(reader, reader->bytes() + identity.bytes);
  });
}

std::shared_ptr<const Contents> Archive::contents(const ledger::Pack& pack) {
  constexpr size_t kBytesPerEncoded = 8;
  return contents_.get(pack.extent.object, [&] {
    return std::pair(std::make_shared<const Contents>(read_contents(opener(objects_), pack)),
                     kBytesPerEncoded * pack.contents_bytes);
  });
}

std::vector<KeptModel> Archive::models(const HistoryView& view) {
  std::vector<KeptModel> all;
  for (const ledger::Pack& pack : view.packs) {
    std::ranges::move(read_models(opener(objects_), pack, *contents(pack)),
                      std::back_inserter(all));
  }
  return all;
}

tensor::CellStore Archive::empty_store(Range range) const {
  const ledger::Founding founding = locked(env_, [&]() LOCKED { return ledger_.state().founding; });
  tensor::CellStore store(founding.settings->schema.modes(), founding.settings->values,
                          founding.atom);
  store.recut(divide(range, kTilesPerStore));
  return store;
}

std::vector<Range> divide(Range range, uint64_t parts) {
  const Position width = (range.last - range.first) / parts;
  std::vector<Range> ranges;
  for (Position first = range.first; ranges.size() < parts; first += width) {
    ranges.push_back({first, first + width - 1});
  }
  ranges.back().last = range.last;
  return ranges;
}

}  // namespace tidecp::history
