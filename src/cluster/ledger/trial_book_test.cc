#include "cluster/ledger/trial_book.h"

#include <gtest/gtest.h>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

TEST(TrialBook, EachCopyIsATrialUntilItsOwnPromotion) {
  State state;
  state.trial.note_ids({1, 3});
  EXPECT_FALSE(state.trial.is_trial());
  state.trial.note_ids({1, 3, 4, 5});
  EXPECT_TRUE(state.trial.is_trial());
  EXPECT_EQ(state.trial.own_among({1, 3, 4, 5}), (Lineage{4, 5}));
  state.trial.note_ids({5, 7});  // The copy's id has been forgotten.
  EXPECT_TRUE(state.trial.is_trial());

  state.apply(1, Promote{1'800'000'000});
  const uint64_t generation = state.lineage.generation;
  state.apply(2, Promote{1'800'000'001});
  EXPECT_EQ(state.lineage.generation, generation);
  state.trial.note_ids({4, 5, 7, 9});
  EXPECT_FALSE(state.trial.is_trial());
  state.trial.note_ids({4, 5, 7, 9, 10});
  EXPECT_TRUE(state.trial.is_trial());
}

}  // namespace
}  // namespace tidecp::ledger
