#include "testing/simulation/promises.h"

#include <algorithm>
#include <set>

#include "testing/simulation/verdict.h"

namespace tidecp::simulation {
namespace {

constexpr Duration kUnpinnedLife = 10s;

std::string name(const ledger::BatchId& id) { return fmt::format("{}/{}", id.producer, id.seq); }

constexpr Version kLeastJump = 500'000'000;  // Of a resume.

std::map<Version, const Document*> versions_of(const History& history) {
  std::map<Version, const Document*> versions;
  for (const Read& read : history.reads) versions.emplace(read.info.version, &read.info);
  return versions;
}

Bytes bytes_of(const Document& version) {
  return wire::encode<serve::VersionInfo>(version) + wire::encode(version.covers);
}

void check_cells(const History& history, const Document& version) {
  tensor::Entries cells;
  for (const auto& [keys, count] : expected_cells(history, version)) cells.append(keys, count);
  require(version.nonzeros == cells.size() && version.cell_digest == cells.digest(),
          "version {} has {} cells, which are not the {} of the batches that it covers",
          version.version, version.nonzeros, cells.size());
}

// A resume skips the version that a batch awaits, and then the first after the jump has it.
bool is_moved_by_resume(const Put& lower, const Put& higher) {
  return lower.began <= higher.ended && higher.version - lower.version > kLeastJump &&
         higher.jumps_from && *higher.jumps_from < lower.version;
}

void check_one_content_counts(const ledger::BatchId& id, const Batch& batch) {
  const Put* first = batch.acknowledged();
  for (const Put& put : batch.puts) {
    if (!put.error) {
      require(put.content == first->content, "{} was acknowledged with two contents", name(id));
      for (const Put& other : batch.puts) {
        if (other.error || other.version >= put.version) continue;
        require(is_moved_by_resume(other, put), "{} was promised to versions {} and {}", name(id),
                other.version, put.version);
      }
    } else if (put.error == Code::kConflict) {
      require(first != nullptr && put.content != first->content, "{} conflicted with itself",
              name(id));
    }
  }
}

void check_never_backward(const History& history) {
  std::map<Time, Version> highest_by = {{Time::min(), 0}};
  for (const Read& read : history.reads) {
    const Version floor = std::prev(highest_by.lower_bound(read.began))->second;
    require(!read.is_latest() || read.info.version >= floor, "latest went back from {} to {}",
            floor, read.info.version);
    require(read.info.version >= read.query.min_version, "min_version {} was served version {}",
            read.query.min_version, read.info.version);
    highest_by[read.ended] = std::max(highest_by.rbegin()->second, read.info.version);
  }
}

// An id that returned after it was retired would be born again.
void check_ids_are_not_reused(const History& history) {
  std::map<uint64_t, Version> births;
  for (const Read& read : history.reads) {
    for (const serve::Component& component : read.info.components) {
      const Version born = births.try_emplace(component.id, component.born).first->second;
      require(born == component.born, "component {} was born in versions {} and {}", component.id,
              born, component.born);
    }
  }
}

// Without a window, a factor has exactly the labels of the cells.
void check_labels(const FactorRead& factor, const CellCounts& cells, bool windowed) {
  std::set<Key> labels;
  for (const auto& [keys, count] : cells) labels.insert(keys[factor.mode]);
  require(windowed ? std::ranges::includes(factor.labels, labels)
                   : std::ranges::equal(factor.labels, labels),
          "factor {} of version {} has {} labels, and its cells have {}", factor.mode,
          factor.version, factor.labels.size(), labels.size());
}

// How many of a log's first rows a version accounts for.
size_t rows_covered(const std::string& producer, const Log& log, const Document& version) {
  const auto ranges = version.covers.find(producer);
  if (ranges == version.covers.end()) return 0;
  const auto end = log.ends.find(ranges->second.back().second);
  require(ranges->second.size() == 1 && end != log.ends.end(),
          "version {} covers batches of {} that its cursor never had", version.version, producer);
  return end->second;
}

// A version may leave out a batch of a log only once all its rows have expired.
void check_log_is_included(const std::string& producer, const Log& log, const Document& version) {
  size_t acknowledged = 0;
  for (const auto& [seq, first_version] : log.acknowledged) {
    const bool is_due = version.version >= first_version;
    require(is_due || !ledger::covers(version.covers, {producer, seq}),
            "{}/{} was acknowledged for version {}, but version {} covers it", producer, seq,
            first_version, version.version);
    if (is_due) acknowledged = std::max(acknowledged, log.ends.at(seq));
  }
  for (size_t row = rows_covered(producer, log, version); row < acknowledged; ++row) {
    require(log.rows.keys.back()[row] < version.history_start, "version {} lacks row {} of {}",
            version.version, row, producer);
  }
}

// A batch that its client has yet to send again may have been admitted by a node that then crashed.
// Of rival contents, that can only be the one which is still unanswered.
const Put* admitted_put(const Batch& batch) {
  if (const Put* put = batch.acknowledged()) return put;
  std::map<size_t, const Put*> last_by_content;
  for (const Put& put : batch.puts) last_by_content[put.content] = &put;
  std::erase_if(last_by_content,
                [](const auto& last) { return last.second->error != Code::kUnavailable; });
  return last_by_content.size() == 1 ? last_by_content.begin()->second : nullptr;
}

CellCounts cells_from(std::optional<Key> start, const History& history, const Document& version) {
  CellCounts cells;
  for (const auto& [producer, log] : history.logs) {
    for (size_t row = 0, end = rows_covered(producer, log, version); row < end; ++row) {
      const std::vector<Key> keys = log.keys_of(row);
      if (keys.back() >= start) cells[keys] += log.rows.counts[row];
    }
  }
  for (const auto& [producer, ranges] : version.covers) {
    if (history.logs.contains(producer)) continue;
    for (const auto& [first, last] : ranges) {
      for (ledger::BatchId id{producer, first}; id.seq <= last; ++id.seq) {
        const auto batch = history.batches.find(id);
        const Put* put = batch == history.batches.end() ? nullptr : admitted_put(batch->second);
        require(put != nullptr, "version {} covers {}, which was refused or never sent",
                version.version, name(id));
        const tensor::Entries& entries = batch->second.contents[put->content];
        std::vector<Key> keys(entries.modes());
        for (size_t i = 0; i < entries.size(); ++i) {
          for (size_t mode = 0; mode < keys.size(); ++mode) keys[mode] = entries.keys[mode][i];
          if (keys.back() >= start) cells[keys] += entries.counts[i];
        }
      }
    }
  }
  return cells;
}

}  // namespace

CellCounts expected_cells(const History& history, const Document& version) {
  return cells_from(version.window_start, history, version);
}

void check_archives(const History& history) {
  const auto versions = versions_of(history);
  for (const ArchiveRead& read : history.archives) {
    const Document& version = *versions.at(read.version);
    CellCounts expected = cells_from(version.history_start, history, version);
    std::erase_if(expected,
                  [&](const auto& cell) { return cell.first.back() >= version.window_start; });
    require(read.cells == expected,
            "the history of version {} is wrong: it has {} cells, and should have {}", read.version,
            read.cells.size(), expected.size());
  }
}

void check_acknowledged_means_included(const History& history) {
  for (const auto& [number, version] : versions_of(history)) {
    for (const auto& [producer, log] : history.logs) check_log_is_included(producer, log, *version);
  }
  for (const auto& [id, batch] : history.batches) {
    for (const Put& put : batch.puts) {
      if (put.error) continue;
      require(put.version <= put.next_by_then,
              "{} was acknowledged before version {}, but only for version {}", name(id),
              put.next_by_then, put.version);
      for (const Read& read : history.reads) {
        require(covers(read.info.covers, id) == (read.info.version >= put.version),
                "{} was acknowledged for version {}, but version {} disagrees", name(id),
                put.version, read.info.version);
      }
    }
  }
}

void check_exact_coverage(const History& history) {
  for (const auto& [id, batch] : history.batches) check_one_content_counts(id, batch);
  std::optional<Key> window_start;
  for (const auto& [version, info] : versions_of(history)) {
    check_cells(history, *info);
    require(info->window_start >= window_start, "the window moved back in version {}", version);
    window_start = info->window_start;
  }
  check_never_backward(history);
}

void check_identical_factors(const History& history) {
  const auto versions = versions_of(history);
  for (const Read& read : history.reads) {
    require(bytes_of(read.info) == bytes_of(*versions.at(read.info.version)),
            "version {} has two documents", read.info.version);
  }
  check_ids_are_not_reused(history);
  std::map<std::tuple<Version, int, Key>, Bytes> rows;
  for (const RowRead& row : history.rows) {
    const Bytes bytes = wire::encode(row.values);
    require(rows.try_emplace({row.version, row.mode, row.label}, bytes).first->second == bytes,
            "a row of mode {} differs between two reads of version {}", row.mode, row.version);
    require(
        !row.values || std::ranges::all_of(*row.values, [](float x) { return std::isfinite(x); }),
        "a row of version {} is not finite", row.version);
  }
  for (const FactorRead& factor : history.factors) {
    const Document& info = *versions.at(factor.version);
    check_labels(factor, expected_cells(history, info), info.window_start.has_value());
  }
}

void check_versions_stay(const History& history, std::span<const Time> stops, bool has_copies) {
  for (const Loss& loss : history.losses) {
    Time promised_until;
    Time pinned_until;
    Time staged_after;  // Work on a version starts once the one before it is published.
    for (const Read& read : history.reads) {
      if (!read.is_latest()) continue;
      if (read.info.version + 1 < loss.version) staged_after = std::max(staged_after, read.began);
      if (read.info.version != loss.version) continue;
      promised_until =
          std::max(promised_until, read.began + std::max(read.pinned_for, kUnpinnedLife));
      if (read.pinned_for > 0s && read.ended < loss.began) {
        pinned_until = std::max(pinned_until, read.began + read.pinned_for);
      }
    }
    require(loss.at >= pinned_until, "version {} was gone while it was pinned", loss.version);
    const auto stopped = std::ranges::count_if(
        stops, [&](Time stop) { return staged_after <= stop && stop <= loss.at; });
    require(loss.at >= promised_until ||
                (loss.rows_only &&
                 std::cmp_greater(stopped, std::max<size_t>(loss.outlives, has_copies ? 1 : 0))),
            "version {} was gone {:.1f} s early, after {} nodes had stopped", loss.version,
            to_seconds(promised_until - loss.at), stopped);
  }
}

void check_backpressure(const History& history) {
  for (const auto& [id, batch] : history.batches) {
    const Put* acknowledged = batch.acknowledged();
    if (acknowledged == nullptr) continue;  // expected_cells() requires that nothing covers it.
    Time known_at = acknowledged->ended;
    for (const Read& read : history.reads) {
      if (covers(read.info.covers, id)) {
        known_at = std::min(known_at, read.ended);
        continue;
      }
      const double age = to_seconds(read.ended - acknowledged->ended);
      require(read.staleness_seconds >= age,
              "version {} claimed {:.3f} s, but lacked {} for {:.3f} s", read.info.version,
              read.staleness_seconds, name(id), age);
    }
    for (const Put& put : batch.puts) {
      require(put.error != Code::kBusy || put.began <= known_at,
              "{} was refused after it was admitted", name(id));
    }
  }
}

}  // namespace tidecp::simulation
