# Where the time goes

## The question

One machine runs an hour of the stream in half a minute, on a hundredth of the tensor. So its profile cannot say what a version waits for at full size, or whether the search on a core holds there.
**With 30 billion nonzeros, 1.5M entries/s and 400 readers, which phases make up a batch's freshness, are the machines busy or waiting in them, and who is last? What gives way first under more load?**
48 machines are about the fewest of their kind whose disks hold that tensor.
