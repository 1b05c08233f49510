module diskinterference

go 1.26
