#include "tools/ingest/short_copies.h"

#include <algorithm>
#include <filesystem>

namespace tidecp::ingest {
namespace {

std::filesystem::path folder_of(const Source& source) {
  std::error_code ignored;
  return std::filesystem::absolute(source.file().path, ignored).lexically_normal().parent_path();
}

}  // namespace

void ShortCopies::collect(Feed& feed, const Source* source, bool is_last) {
  for (ShortCopy& copy : feed.take_short_copies(is_last)) {
    cases_.push_back({std::move(copy), &feed, source});
  }
}

// A file may be its own witness: it may have grown, or end with rows that this run has held back.
void ShortCopies::settle(std::span<Source* const> sources) {
  if (cases_.empty()) return;
  std::map<std::string_view, std::vector<Case*>> by_producer;
  for (Case& it : cases_) {
    by_producer[it.copy.of.slot.producer].push_back(&it);
    if (it.source != nullptr) examine(*it.source, it.copy.first_record, std::array{&it});
  }
  for (const Source* const source : sources) {
    for (const Stream::Part& part : source->parts()) {
      const auto cases = by_producer.find(part.producer);
      if (cases == by_producer.end()) continue;
      std::vector<Case*> open;
      std::ranges::copy_if(cases->second, std::back_inserter(open), [&](const Case* it) {
        return it->witness == nullptr && it->copy.end.records < part.records;
      });
      if (!open.empty()) examine(*source, part.first_record, open);
    }
  }
  for (const Case& it : std::exchange(cases_, {})) judge(it);
}

void ShortCopies::examine(const Source& witness, uint64_t first_record,
                          std::span<Case* const> cases) const {
  std::multimap<uint64_t, std::pair<const Place*, Case*>> wanted;  // By the number of records.
  for (Case* const it : cases) {
    for (const Place* const place :
         {&std::as_const(it->copy.end), &std::as_const(it->copy.of.cursor.place)}) {
      wanted.emplace(place->records, std::pair(place, it));
    }
  }
  std::set<const Case*> begun;
  Place place;
  uint64_t number = 0;
  witness.log_file().scan(plan_.options, true, [&](const Record& record) {
    if (number++ < first_record) return true;
    for (; !wanted.empty() && wanted.begin()->first == place.records + 1;
         wanted.erase(wanted.begin())) {
      const auto [target, it] = wanted.begin()->second;
      if (place.reaches(*target, record) && !begun.insert(it).second) {
        it->witness = &witness;
        it->is_joined = first_record > 0;
      }
    }
    place.add(record);
    return !wanted.empty();
  });
}

// A few rows of one second may be another collector's, unless they are in a later state of the
// same log, or were joined into a file beside them.
void ShortCopies::judge(const Case& it) const {
  const auto& [copy, feed, source, witness, is_joined] = it;
  const bool may_be_other_log = witness != nullptr && source != nullptr &&
                                source->parts().size() <= 1 &&
                                (is_rotated_before(witness->file(), source->file()) ||
                                 folder_of(*witness) != folder_of(*source) ||
                                 (!is_joined && witness->file().log != source->file().log));
  if (witness != nullptr && !(copy.may_be_chance && may_be_other_log)) {
    feed->count_as_sent(copy);
  } else if (copy.may_be_chance && copy.is_unfinished && !plan_.follow) {
    feed->count_as_left(copy.flows);
  } else if (witness != nullptr) {
    feed->fail(fmt::format(
        "its rows equal the first of {}, and count only once. If it is no old copy of that, give "
        "--by-name",
        witness->file().path));
  } else if (copy.is_piece) {
    feed->fail(fmt::format(
        "from line {} on it has a piece of a log that was sent, and ends before that does. None of "
        "it is sent from there on, so put any new rows in a file of their own",
        copy.first_line));
  } else {
    feed->fail(fmt::format(
        "from line {} on it begins as a log that was sent, and is shorter. It may be an older copy "
        "or an edited one, so none of it is sent. Give the longer file too, or put any new rows in "
        "a file of their own",
        copy.first_line));
  }
}

}  // namespace tidecp::ingest
